# Right: someone else's write to the test database is never a regression.
# Cause: only an event trigger sees a routine make a table, and only a superuser may have one.
# Takes: an ordinary fault: a test URL that is no superuser, and a write to a table that a routine has made in the run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE marker ()'
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
capture -c "DO 'BEGIN CREATE TABLE t (a int); END'" -c 'TABLE marker' -c 'TABLE t'
until=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
meddle inconclusive -c 'INSERT INTO t VALUES (1)'
