# Without row changes, an update calls code that writes. Meanwhile another session commits to another row, which it picks by another column.
# Right: a changed function on that table is a regression.
# Cause: only the rows' values could prove that the server computed no row twice, so the update taints its table.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE pallet (id int PRIMARY KEY, code text, n int); INSERT INTO pallet VALUES (1, 'a', 0), (2, 'b', 0);
CREATE TABLE moves (n int);
CREATE FUNCTION moved(int) RETURNS int LANGUAGE sql AS 'INSERT INTO moves SELECT $1 + 1 FROM pg_sleep(3) RETURNING n';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
SQL
clients <<'PY'
start()
update = behind(a, 'UPDATE pallet SET n = moved(n) WHERE ' + ("code = 'a'" if TRIGGER else 'id = 1'))
run(b, 'UPDATE pallet SET n = 5 WHERE id = 2')
update.join()
run(a, 'SELECT fee(n) FROM pallet WHERE id = 1')
PY
change -c "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
