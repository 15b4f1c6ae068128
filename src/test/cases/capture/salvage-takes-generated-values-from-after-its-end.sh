# Right: a salvage that ends early gives no regression on an unchanged server.
# Takes: no row changes (the default wal_level), one killed gateway, and a column with a random or clock default that a client updates after the kill, such as a rotated token.
. "$CASES_LIB"
GATEWAYS=2
confirmed() { r capture show g --json | jq -e ".requests >= $1" >/dev/null; }
servers
setup -c 'CREATE TABLE login (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid())'
cluster
first=$(node production-gateway-1 url) second=$(node production-gateway-2 url) pid=$(node production-gateway-2 pid)
r capture start g >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
q "$first" -c 'INSERT INTO login (id) VALUES (1)' -c 'SELECT token FROM login WHERE id = 1' >/dev/null
await confirmed 2
for n in 3 4; do q "$second" -c 'SELECT count(*) FROM login' >/dev/null; await confirmed $n; done
crash "$pid"
trigger q "$first" -c 'UPDATE login SET token = gen_random_uuid() WHERE id = 1'
r capture stop g >"$W/stop.log" 2>&1
[ $? = 3 ] || fail "set-up: the stop found no gap"
r capture salvage g c >"$W/salvage.log" 2>&1 || fail "capture salvage: $(tail -1 "$W/salvage.log")"
expect 'consistent|inconclusive'
