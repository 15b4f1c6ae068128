# A drained gateway is started again and serves, once a stop has ended the window. That stop is killed, and run again.
# Right: the capture is complete.
# Cluster: cold
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
second=$(node production-gateway-2 url)
start
q "$GW" -c 'INSERT INTO t VALUES (1)'
q "$second" -c 'INSERT INTO t VALUES (2)'
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: the drain failed"
"$REPRISE" capture stop c >"$W/first-stop.log" 2>&1 &
stopping=$!
await grep -q sealing "$W/cluster/logs/production-gateway-1.log"
crash $stopping 2>/dev/null
back() {
  r up >/dev/null 2>&1 &
  "$PY" - "$second" <<'PY' || fail "set-up: the gateway does not serve"
import psycopg, sys, time
for _ in range(6000):  # A pool that keeps trying its hosts.
    try: psycopg.connect(sys.argv[1], autocommit=True).execute('SELECT count(*) FROM t'); break
    except psycopg.OperationalError: time.sleep(0.01)
else: sys.exit(1)
PY
  wait $!
}
trigger back
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log" || fail "capture stop: $(jq -c '.gaps // .' "$W/stop.json")"
expect consistent
