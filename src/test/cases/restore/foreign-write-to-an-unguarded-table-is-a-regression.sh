# Right: someone else's write to the test database is never a regression.
# Takes: an ordinary fault: a test URL that is no superuser, a table of rates that the server's administrator added as the change under test, and a write to it during the run.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c "SET ROLE shop; CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10'"
superuser=${SERVER%/*} SERVER=${SERVER/postgres@/admin@}; cluster; GW=${GW/postgres@/shop@}
capture -c 'SELECT 1' -c 'SELECT fee()'
change -c 'SELECT 1'; database=$superuser/$(q "$TGW" -c 'SELECT current_database()')
q "$database" -v ON_ERROR_STOP=1 -c 'CREATE TABLE rate AS SELECT 10 AS cents; GRANT ALL ON rate TO shop' \
  -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'TABLE rate'" \
  -c "ALTER TABLE rate OWNER TO $([ -n "${CONTROL:-}" ] && echo shop || echo postgres)" || fail "set-up: no new table"
expect inconclusive --until 1
q "$database" -c 'UPDATE rate SET cents = 15' || fail "set-up: the write failed"
expect 'inconclusive|refused' --resume
