# A voter is killed after it has answered `up`, which still waits for another node.
# Right: `up` starts it again, and does not exit 0 with it down.
. "$CASES_LIB"
store
voter=$(node production-store-2 pid) agent=$(node agent-1 pid)
kill -9 "$agent"
while kill -0 "$agent" 2>/dev/null; do sleep 0.05; done
r up >"$W/up.log" 2>&1 &
up=$!
until agent=$(pgrep -f "$W/cluster agent-1 "); do kill -0 "$up" || fail "set-up: up ended early"; sleep 0.01; done
kill -STOP "$agent"
# This takes longer than the voter's answer.
r status >/dev/null
trigger kill -9 "$voter"
kill -CONT "$agent"
wait "$up" || fail "up: $(tail -1 "$W/up.log")"
all_running
