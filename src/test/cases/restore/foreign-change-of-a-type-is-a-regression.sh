# Right: someone else's schema change during a run gives `inconclusive`.
# Takes: an ordinary fault: a test URL that is no superuser, as on a managed service, a capture with any schema change, and someone who alters an enum during the run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c "SET ROLE shop; CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE invoice (id int PRIMARY KEY, state state)"
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
capture -c 'SELECT 1' -c "SELECT count(*) FROM invoice WHERE state = 'paid'" -c 'CREATE TABLE archive ()'
meddle inconclusive -c "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'"
