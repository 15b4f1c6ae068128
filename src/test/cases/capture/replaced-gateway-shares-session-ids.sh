# One production gateway is replaced with no outage, so the other keeps the cluster.toml that it started with. With CONTROL=1 it restarts too.
# Right: a capture keeps their two sessions apart, and is `consistent`. Promises C1, B3.
# Cluster: cold
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (0, '"'2027-01-01 12:00+00'"')'
cluster
# Replace gateway 1 by a new one, with no outage: gateway 2 goes on serving.
r drain production-gateway-1 >/dev/null 2>&1 || fail "set-up: the drain failed"
"$PY" - "$W/cluster/cluster.toml" <<'PY'
import sys
head, *nodes = open(sys.argv[1]).read().split('[[node]]')
old, = (it for it in nodes if '"production-gateway-1"' in it)
nodes.remove(old)
open(sys.argv[1], 'w').write('[[node]]'.join([head, *nodes, old.replace('gateway-1', 'gateway-3')]))
PY
[ -z "${CONTROL:-}" ] || r drain production-gateway-2 >/dev/null 2>&1 # It then reads the new file too.
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
start
"$PY" - "$(node production-gateway-2 url)" "$(node production-gateway-3 url)" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
a, b = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:])
a.execute("SET TIME ZONE 'Asia/Tokyo'")
for client in a, b, a, b:
    client.execute('SELECT at FROM t')
PY
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log" || fail "capture stop: $(jq -c '.gaps // .' "$W/stop.json") $(tail -3 "$W/stop.log")"
[ "$(jq .sessions "$W/stop.json")" = 2 ] || fail "the capture has $(jq .sessions "$W/stop.json") of 2 sessions"
expect consistent
