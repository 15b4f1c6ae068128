# A drained gateway is started again during a capture, from a cluster.toml whose production URL names another database. It serves reads of the captured one.
# Right: the capture has them or a gap, or the gateway refuses.
# Cluster: cold
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'CREATE DATABASE billing'
cluster
second=$(node production-gateway-2 url)
start
q "$GW" -c 'INSERT INTO t VALUES (1)'
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: the drain failed"
# The second gateway's machine has its own copy of the two files.
mkdir -m 700 "$W/other"
cp -p "$W"/cluster/{cluster,secrets}.toml "$W/other"
trigger sed -i "s#$PP/app#$PP/billing#" "$W/other/cluster.toml"
"$REPRISE" --cluster "$W/other" node production-gateway-2 >"$W/second.log" 2>&1 &
gateway=$!
after_finish() { kill $gateway; }
await pg_isready -q -d "$second"
repeat 100 'SELECT count(*) FROM t' | q "$second" -v ON_ERROR_STOP=1 >/dev/null || exit 0
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 101
