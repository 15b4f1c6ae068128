# A session sets its search path in a transaction, prepares that, and rolls it back. PREPARE TRANSACTION keeps a SET as COMMIT does, so the path stays.
# Right: slices on an unchanged server are consistent, as the whole replay is.
# Takes: plain use: a SET in a transaction that ends with ROLLBACK PREPARED, and a cut behind it. The control commits it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo "max_prepared_transactions = 20" | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers "$ROWS"
setup -c 'CREATE SCHEMA tenant; CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE tenant.t (LIKE t INCLUDING ALL)' -c 'INSERT INTO t VALUES (1, 0); INSERT INTO tenant.t VALUES (1, 1000)'
capture -v ON_ERROR_STOP=1 <<SQL
BEGIN;
SET search_path = tenant;
UPDATE t SET n = n + 1 WHERE id = 1;
PREPARE TRANSACTION 'g';
$(when ROLLBACK COMMIT) PREPARED 'g';
$(repeat 100 'UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n')
SQL
expect consistent
expect consistent --slices 2
