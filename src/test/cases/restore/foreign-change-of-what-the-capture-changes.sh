# Right: someone else's change to the test database is never a regression.
# Cause: without an event trigger, only the definitions at the run's ends tell, and the capture changes this one too.
# Takes: an ordinary fault: a test URL that is no superuser, and a new body for a routine that the capture replaces.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE marker (id int PRIMARY KEY); INSERT INTO marker VALUES (1)'
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
define="CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql AS"
setup -c "SET ROLE shop; $define 'SELECT 1'"
capture -c "$define 'SELECT 2'" -c 'TABLE marker' -c 'SELECT rate()'
until=$(r capture export c 2>/dev/null | grep -n 'marker.*snapshot_node' | head -1 | cut -d: -f1)
meddle inconclusive -c "$define 'SELECT 3'"
