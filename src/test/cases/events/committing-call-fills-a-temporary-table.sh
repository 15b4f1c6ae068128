# Right: an unchanged server gives no regression after a CALL that commits; what may depend on what it left is in doubt (B3; postgres-events.md).
# Takes: plain use: a batch procedure that commits, and reports into a temporary table of its caller's.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE run (id int PRIMARY KEY)' -c "CREATE PROCEDURE batch() LANGUAGE plpgsql AS \$\$ BEGIN INSERT INTO run VALUES (1); $(when COMMIT NULL); INSERT INTO outcome VALUES (5); END \$\$"
capture -c 'CREATE TEMP TABLE outcome (n int)' -c 'CALL batch()' -c 'SELECT n FROM outcome'; unchanged
