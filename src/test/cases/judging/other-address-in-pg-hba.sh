# Both servers' pg_hba.conf admit a user from one address only, and none of production's clients has the test server's. The run is `consistent`.
# Right: at best `inconclusive`. Promise B2.
# Cause: a capture keeps no addresses, and two sites rightly differ in them.
. "$CASES_LIB"
admit() { printf 'host all %s trust\n' 'postgres 127.0.0.1/32' "clerk $2/32" >"$W/$1/pg_hba.conf"; }
before_start() { admit production 127.0.0.1; admit test 127.0.0.2; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT 1'
expect 'regressions|inconclusive|refused'
