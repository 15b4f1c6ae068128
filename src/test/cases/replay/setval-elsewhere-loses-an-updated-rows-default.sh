# Without row changes, a row with a random default is inserted and updated. Its table has a delete, and another sequence is set. CONTROL=1 draws from that one.
# Right: `consistent`.
# Cause: nothing tells which sequence a setval sets, and the last row no longer shows its inserter.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE SEQUENCE other; CREATE TABLE job (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), v int); INSERT INTO job (v) VALUES (0)'
capture -c 'INSERT INTO job (v) VALUES (1)' -c 'UPDATE job SET v = 2 WHERE id = 2' -c 'DELETE FROM job WHERE id = 1' -c "SELECT $(when "setval('other', 5)" "nextval('other')")" -c 'TABLE job'
expect consistent
