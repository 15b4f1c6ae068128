# `status` runs from a folder that has no PID files, as on another machine. One node answers only 4 s after it was called.
# Right: it is `running`. One that stays silent is still `unresponsive`.
. "$CASES_LIB"
store
agent=$(node agent-1 pid)
before_finish() { kill -CONT "$agent"; }
mkdir -m 700 "$W/elsewhere"
cp -p "$W"/cluster/{cluster,secrets}.toml "$W/elsewhere"
state() { REPRISE_CLUSTER=$W/elsewhere node agent-1 state; }
kill -STOP "$agent"
state >"$W/state" &
await is_called "$agent"
trigger sleep 4
kill -CONT "$agent"
wait $!
[ "$(cat "$W/state")" = running ] || fail "a slow node is $(cat "$W/state")"
kill -STOP "$agent"
[ "$(state)" = unresponsive ] || fail "a silent node is not unresponsive"
