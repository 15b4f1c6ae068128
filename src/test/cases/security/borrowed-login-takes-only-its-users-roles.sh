# The test URL names no superuser, and a user cannot log in there as herself. She tries another user's role, and drops her own, in each way that SQL has.
# Right: she has only the roles that production gave her.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
roles='CREATE ROLE boss LOGIN; CREATE ROLE staff ROLE clerk'
setup -c "$roles; ALTER TABLE seen OWNER TO boss; GRANT ALL ON seen TO PUBLIC; ALTER DATABASE app OWNER TO boss; SET ROLE boss" \
  -c "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; EXCEPTION WHEN insufficient_privilege THEN END'"
q "$SERVER" -c "CREATE ROLE clerk LOGIN; $roles; CREATE ROLE admin LOGIN CREATEDB PASSWORD 'sesame' IN ROLE clerk, boss"
SERVER=${SERVER/postgres@/admin@}; cluster; start
for statement in 'SET ROLE boss' "SELECT run('SET ROLE Boss')" "SELECT run('SET ROLE NONE')" "SELECT run('SET ROLE \"staff\"')" "DO 'BEGIN SET ROLE staff; END'" \
  "DO \$\$ BEGIN PERFORM set_config('role', 'boss', false); EXCEPTION WHEN OTHERS THEN END \$\$" \
  "SET reprise.borrowed = boss; SELECT set_config('role', 'none', false)"; do
  q "${GW/postgres@/clerk@}" -c "$statement" -c 'INSERT INTO seen VALUES (current_user)' >/dev/null 2>&1
done
stop
expect 'consistent|inconclusive'
users="SELECT string_agg(who, ' ' ORDER BY who) FROM seen"
[ "$(q "$TGW" -c "$users")" = "$(q "$DIRECT" -c "$users")" ] || fail "the rows are by $(q "$TGW" -c "$users"): $(jq -r .reason "$W/run.json")"
