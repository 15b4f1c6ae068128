# The test server's pg_hba.conf admits a user from one address only, which none of production's clients has. The run is `consistent`. Right: at best `inconclusive`. Promise B2.
# Cause: a capture keeps no addresses, and two sites rightly differ in them.
. "$CASES_LIB"
before_start() { printf 'local all all trust\nhost all postgres 127.0.0.1/32 trust\nhost all clerk 127.0.0.2/32 trust\n' >"$W/test/pg_hba.conf"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT 1'
expect 'regressions|inconclusive|refused'
