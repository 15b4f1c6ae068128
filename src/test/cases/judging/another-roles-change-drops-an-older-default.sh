# A session logged in before its role's search path was altered, and keeps the older one. The change under test is another role's. CONTROL=1 changes nothing.
# Right: `consistent`. Promise B3.
. "$CASES_LIB"
servers
setup -c "CREATE ROLE app LOGIN; CREATE ROLE reports LOGIN; CREATE SCHEMA v1 AUTHORIZATION app; CREATE SCHEMA v2 AUTHORIZATION app" \
  -c "CREATE TABLE v1.t AS SELECT 'one'::text AS v; CREATE TABLE v2.t AS SELECT 'two'::text AS v; GRANT SELECT ON v1.t, v2.t TO app" \
  -c "ALTER ROLE app SET search_path = v1"
cluster
mkfifo "$W/in"
q "${GW/postgres@/app@}" <"$W/in" >"$W/client.out" 2>&1 &
exec 7>"$W/in"
echo 'SELECT 1;' >&7
await grep -qsx 1 "$W/client.out"
setup -c "ALTER ROLE app SET search_path = v2"
start
echo 'SELECT v FROM t;' >&7
await grep -qx one "$W/client.out"
exec 7>&-
q "${GW/postgres@/reports@}" -c 'SELECT 1' >/dev/null
stop; r roles >/dev/null 2>&1
expect consistent
trigger q "$SERVER" -c "ALTER ROLE reports SET search_path = public"
expect consistent
