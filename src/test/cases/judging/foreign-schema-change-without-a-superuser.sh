# Someone replaces a function during a replay whose user may make no event trigger. Right: `inconclusive`, with the cause. Promise R8.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)"
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'SELECT 1' -c 'SELECT 2' -c 'SELECT 3' -c 'SELECT fee()'
meddle consistent -c 'SELECT 1'
meddle 'inconclusive.*the routine public.fee' -c "$(fee 2)"
