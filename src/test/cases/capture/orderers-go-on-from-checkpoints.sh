# Class: WRONG-ANSWER
# Right: a planner that takes over, and then the stop, each go on from the newest checkpoint, and the segments stand.
# Takes: ordinary faults: one planner is killed, and the next is paused. The capture is small, so they are told to save after every segment.
# Cores: 3
# Commands: cold
. "$CASES_LIB"
export REPRISE_ORDER_RELOADS=1
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pgbench -iq "$DIRECT" 2>/dev/null
r up --json --base-port "$PORT" --gateways 1 --agents 1 --planners 2 --production "$DIRECT" --test "$SERVER" >"$W/first-up.json" 2>"$W/up.log" ||
  fail "up: $(tail -1 "$W/up.log")"
of() { jq -r ".nodes[] | select(.name == \"$1\") | .$2" "$W/first-up.json"; }
gateway=postgresql://postgres@127.0.0.1:$(($(of production-gateway-1 port) + 1))/app
before_finish() { kill -CONT "$(of planner-2 pid)"; kill "$load"; }

ordered() { curl -s "$(of "$1" metrics)" | awk '$1 == "reprise_capture_ordered_segments" { count = $2 } END { print count + 0 }'; }
is_past() { [ "$(ordered "$1")" -gt "$2" ] || ! sleep 0.4; }
logs() { find "$W" -name 'planner-*.log' -exec cat {} +; }

r capture start c --segment 0.5 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
pgbench -n -c 4 -R 40 -T 380 "$gateway" >/dev/null 2>&1 &
load=$!
eventually is_past planner-1 5 || fail "nothing is ordered: $(logs | tail -1)"

crash "$(of planner-1 pid)"
eventually is_past planner-2 0 || fail "no planner has taken over: $(logs | tail -1)"
from=$(logs | sed -n 's/.* goes on from the checkpoint at segment //p')
[ "${from:-0}" -ge 5 ] || fail "the next planner began at manifest ${from:-0}"
eventually is_past planner-2 $((from + 5)) || fail "the next planner does not go on: $(logs | tail -1)"

! logs | grep -E 'gave up|could not' || fail "a checkpoint has failed"
kill -STOP "$(of planner-2 pid)"
kill "$load"
stop
kill -CONT "$(of planner-2 pid)"
last=$(sed -n 's/.*goes on from the checkpoint at segment //p' "$W/stop.log")
[ "${last:-0}" -ge $((from + 5)) ] || fail "the stop began at manifest ${last:-0}: $(cat "$W/stop.log")"
! grep -E 'withdrawn|anew' "$W/stop.log" || fail "the segments did not stand"
no_false_alarm
