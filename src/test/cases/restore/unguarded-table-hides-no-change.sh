# Right: without a superuser, a change that reads a table with no guard is still a regression, also beside a capture that alters a type.
# Someone else's type that hides another during a run is none, and nor is their other change of that type.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c "SET ROLE shop; CREATE FUNCTION fee(bigint) RETURNS int LANGUAGE sql AS 'SELECT 10'; CREATE TYPE state AS ENUM ('open')"
superuser=${SERVER%/*} SERVER=${SERVER/postgres@/admin@}; cluster; GW=${GW/postgres@/shop@}
capture -c 'SELECT 1' -c "ALTER TYPE state ADD VALUE 'paid'" -c 'CREATE DOMAIN cents AS int CHECK (VALUE > 0)' -c "SELECT fee(1), 'open'::state"
change -c 'SELECT 1'
q "$superuser/$(q "$TGW" -c 'SELECT current_database()')" -v ON_ERROR_STOP=1 -c 'CREATE TABLE rate AS SELECT 15; GRANT ALL ON rate TO shop' \
  -c "CREATE OR REPLACE FUNCTION fee(bigint) RETURNS int LANGUAGE sql AS 'TABLE rate'" || fail "set-up: no new table"
expect regressions
meddle 'inconclusive.*type shop' -c 'CREATE SCHEMA shop AUTHORIZATION shop; CREATE TYPE shop.state AS ENUM ()'
meddle 'inconclusive.*the type public.state' -c "ALTER TYPE state RENAME VALUE 'open' TO 'new'"
