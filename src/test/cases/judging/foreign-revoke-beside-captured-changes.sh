# Someone revokes a right during the replay of a capture that changes the schema itself, and the test URL's user may make no event trigger.
# The verdict is `regressions`. Right: `inconclusive`. Promise R8.
# Cause: the outlines of what production left alone have no rights.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)"
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'CREATE TABLE t ()' -c 'SELECT 2' -c 'SELECT 3' -c 'SELECT fee()'
meddle inconclusive -c "REVOKE ALL ON FUNCTION fee FROM PUBLIC, shop"
