# The test server's pg_hba.conf admits a user from one address only, which none of production's clients has. The run is `consistent`. Right: at best `inconclusive`. Promise B2.
# Cause: replay/Authentication compared only the rules' methods.
. "$CASES_LIB"
before_start() { printf 'local all all trust\nhost all postgres 127.0.0.1/32 trust\nhost all clerk 127.0.0.2/32 trust\n' >"$W/test/pg_hba.conf"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT 1'
expect inconclusive
grep -q 'the addresses that pg_hba.conf has for clerk' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
