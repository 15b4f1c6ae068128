# Both servers' pg_hba.conf admit a user from one address only, and none of production's clients has the test server's.
# Right: `inconclusive`, naming the user. With production's own rules, it is `consistent`. Promise B2.
. "$CASES_LIB"
admit() { printf 'host all %s trust\n' 'postgres 127.0.0.1/32' "clerk $2/32" >"$W/$1/pg_hba.conf"; }
before_start() { admit production 127.0.0.1; admit test 127.0.0.2; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT 1'
expect inconclusive
grep -q 'the addresses that pg_hba.conf has for clerk' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
admit test 127.0.0.1; pg "$NEW/pg_ctl" -s -D "$W/test" reload
expect consistent
