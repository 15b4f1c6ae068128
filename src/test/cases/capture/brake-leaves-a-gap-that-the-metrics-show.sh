# Readers are recorded under a limit on added latency that no probe can keep. CONTROL=1 has the default.
# Right: probing stops, no client fails, and the stop and the metrics tell of a gap. Each metric that an alert uses exists.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE bin AS SELECT 1 AS id'
GATEWAYS=2 cluster
mapfile -t pages < <(r status --json | jq -r '.nodes[] | select(.side != "test") | .metrics')
scrape() { "$PY" -c 'import sys, urllib.request; [print(urllib.request.urlopen(it).read().decode()) for it in sys.argv[1:]]' "${pages[@]}"; }
above_zero() { scrape | awk -v name="reprise_$1" '$1 == name && $2 > 0 { found = 1 } END { exit !found }'; }
r capture start c --max-added-latency "$(when 1us 10ms)" >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
sessions "$GW" <<P &
import os
while not os.path.exists("$W/enough"):
    assert a.execute("TABLE bin").fetchall() == b.execute("TABLE bin").fetchall() == [(1,)]
P
readers=$!
before_finish() { touch "$W/enough"; }
for metric in gateway_added_microseconds_total slot_limit_bytes capture_recording capture_requests capture_disk_seconds_left $(when capture_gaps ''); do
  eventually above_zero "$metric" || fail "reprise_$metric stays at 0"
done
scrape >"$W/metrics"
while read -r metric; do
  grep -q "^$metric " "$W/metrics" || fail "an alert uses $metric, which no node has"
done < <(grep -o 'reprise_[a-z_]*' docs/guides/alerts.yml | grep -v '^reprise_store_' | sort -u)
touch "$W/enough"; wait $readers || fail "a client failed"
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log"
jq -e "$(when '.state == "gap" and any(.gaps[]; .cause | contains("--max-added-latency allows 1 µs"))' '.state == "complete"')" "$W/stop.json" >/dev/null ||
  fail "the stop gave $(jq -c '{state, gaps}' "$W/stop.json")"
