# Right: someone else's write to the test database is never a regression.
# Cause: only a superuser may have an event trigger. The call that stands in for it cannot alter a table that has deferred checks.
# Takes: an ordinary fault: a test URL that is no superuser, and a write to a table that a block has made and filled in the run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE marker (id int PRIMARY KEY); INSERT INTO marker VALUES (1)'
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
capture -c "DO 'BEGIN CREATE TABLE t (a int REFERENCES marker INITIALLY DEFERRED); INSERT INTO t VALUES (1); END'" -c 'TABLE marker' -c 'TABLE t'
until=$(r capture export c 2>/dev/null | grep -n 'marker.*snapshot_node' | head -1 | cut -d: -f1)
meddle inconclusive -c 'INSERT INTO t VALUES (1)'
