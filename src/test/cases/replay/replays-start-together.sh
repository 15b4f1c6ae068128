# Two replays start at the same moment. Right: one is refused, and the other is consistent. Promise R6.
# Cause: the only guard asked the test gateways for a running attempt, and there is none until after the restore.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)'
start
repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
stop
planner=$(node planner-1 pid)
before_finish() { kill -CONT "$planner"; jobs -pr | xargs -r kill; }
kill -STOP "$planner" # Neither can finish before the other has begun.
for n in 1 2; do timeout 200 "$REPRISE" replay c --speed max --json >"$W/run$n.json" 2>/dev/null & done
for _ in $(seq 300); do grep -q verdict "$W"/run?.json && break; sleep 0.2; done
early=$(jq -r .verdict "$W"/run?.json)
kill -CONT "$planner"
wait
got=$(jq -r '.verdict // .error' "$W"/run?.json | sort | xargs)
[ "$early $got" = 'refused consistent refused' ] || fail "before the plan: ${early:-no refusal}; in the end: $got"
