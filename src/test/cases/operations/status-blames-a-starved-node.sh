# Other programs take nearly all of a node's processor time for six seconds, and `status` calls it unresponsive.
# Right: `status` waits and says `running`. A paused node is still `unresponsive`.
# Cause: each node got 2 s to answer, whatever its process was doing.
. "$CASES_LIB"
store
agent=$(node agent-1 pid) core=$(taskset -pc $$ | grep -o '[0-9]*$')
before_finish() { jobs -pr | xargs -r kill; kill -CONT "$agent"; }

# In this session, since the kernel may share a core out by sessions.
crash "$agent"
"$REPRISE" node agent-1 >"$W/agent.log" 2>&1 &
is_running() { [ "$(node agent-1 state)" = running ]; }
await is_running
agent=$(node agent-1 pid)

kill -STOP "$agent"
[ "$(node agent-1 state)" = unresponsive ] || fail "a paused node is not unresponsive"
kill -CONT "$agent"

starve() {
  { taskset -apc "$core" "$agent" && chrt --idle -ap 0 "$agent"; } >/dev/null 2>&1
}
trigger await starve
for _ in {1..16}; do trigger taskset -c "$core" timeout --foreground 6 yes >/dev/null & done
all_running
