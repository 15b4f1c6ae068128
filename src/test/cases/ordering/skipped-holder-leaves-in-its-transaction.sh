# A worker skips the job that another holds. That one then disconnects with its transaction open.
# Right: `consistent`. CONTROL=1 has it roll back first.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1), (2)'
clients <<'PY'
take = 'SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED'
start()
run(a, 'BEGIN', take)
run(b, 'BEGIN', take, 'DELETE FROM job WHERE id = 2', 'COMMIT')
if not TRIGGER: run(a, 'ROLLBACK')
a.connection.close()
PY
expect consistent
