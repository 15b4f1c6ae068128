# The stop cannot read a table, so its last rows are not compared. A changed function stores a wrong value there, which must not end as `consistent`. Promise V10.
. "$CASES_LIB"
fee() { echo "CREATE OR REPLACE FUNCTION shop.fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk; CREATE TABLE shop.t (n int)' -c "$(fee 1)" \
  -c "CREATE FUNCTION shop.code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n; END'"
cluster; GW=${GW/postgres@/clerk@}
capture -c 'CREATE INDEX ON shop.t (n) WHERE n = shop.code(1)' -c 'INSERT INTO shop.t VALUES (shop.fee())'
expect consistent
change -c "$(fee 2)"; expect 'regressions|inconclusive'
