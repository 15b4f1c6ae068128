# The test store's sequencer is paused for good during a replay at full speed. The run must be `consistent`, and stall for under 2 s. CONTROL=1 pauses nothing.
# Cause: the followers wait 950 ms before they elect another, whose code is not compiled yet, and which must first repeat the work since the last marks.
# Cores: 4, exclusive
. "$CASES_LIB"
store
r generate c --workload hot-row --requests 1000000 --rows 2000 >/dev/null 2>&1 && r restore c >/dev/null 2>&1 || fail "set-up: no capture"
metric() { "$PY" -c 'import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())' "$1" | awk -v name="$2" 'index($1, name) == 1 { print int($2); exit }'; }
while read -r pid url; do
  [ "$(metric "$url" reprise_store_sequencer)" != 1 ] || sequencer=$pid metrics=$url
done < <(r status --json | jq -r '.nodes[] | select(.role == "store" and .side == "test") | "\(.pid) \(.metrics)"')
[ -n "${sequencer:-}" ] || fail "set-up: no sequencer"
r replay c --no-restore --speed max --json >"$W/run.json" 2>/dev/null &
replay=$!
while kill -0 $replay 2>/dev/null && [ "$(metric "$metrics" reprise_replayed_requests)" -lt 500000 ]; do sleep 0.1; done
trigger kill -STOP "$sequencer"
wait $replay || fail "set-up: the run ended as $(jq -r '.verdict // .error' "$W/run.json")"
kill -CONT "$sequencer"
stall=$(jq .longest_stall_ms "$W/run.json")
[ "$stall" -lt 2000 ] || fail "the run stalled for $stall ms"
echo "the longest stall was $stall ms"
