# A direct session updates an unlogged table, and a client then overwrites that row, so only a doubt is left. A client copies the value to `ledger`.
# Right: a later wrong result, or wrong last rows, in a table that the value never reached is a regression. The unchanged server's differences are none.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE UNLOGGED TABLE cache (id int PRIMARY KEY, n int);
CREATE TABLE ledger (n int);
CREATE TABLE parcel (id int PRIMARY KEY, n int);
INSERT INTO cache VALUES (1, 1);
INSERT INTO parcel VALUES (1, 1);
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
CREATE FUNCTION toll(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
SQL
cluster
start
setup -c 'UPDATE cache SET n = 7'
q "$GW" -c 'INSERT INTO ledger SELECT n FROM cache WHERE id = 1' -c 'UPDATE cache SET n = n + 1 WHERE id = 1' -c 'TABLE ledger' \
  -c 'SELECT fee(n) FROM parcel WHERE id = 1' -c 'UPDATE parcel SET n = toll(n) WHERE id = 1' >/dev/null
stop
for function in fee toll; do
  change -c "CREATE OR REPLACE FUNCTION $function(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
  expect regressions
done
expect inconclusive
jq -e '.mismatches == 1' "$W/run.json" >/dev/null || fail "set-up: the direct write made no difference"
undecidable_at_most 0
