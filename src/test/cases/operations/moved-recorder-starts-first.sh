# A recorder gets another port in cluster.toml, and is restarted before the other two. It stops, and points to "Backups".
# Right: it waits, and catches up once both others have the new file (docs/guides/capture.md, "Backups"). With CONTROL=1 its port stays.
# Cause: Peers halted a recorder that fitted neither peer, also if only their lists of recorders differed.
. "$CASES_LIB"
store
echo '{"ts": 1, "session": 1, "type": "read", "objects": ["t/1"]}' | r capture import c - >/dev/null 2>&1 || fail "set-up: no capture"
restart() {
  for pid; do
    kill -9 "$pid"
    while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  done
  r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
}
moved=$(node recorder-1 pid) others=("$(node recorder-2 pid)" "$(node recorder-3 pid)")
trigger sed -i -E "/^name = \"recorder-1\"/,/^port/ s/^port = .*/port = $((PORT + 90))/" "$W/cluster/cluster.toml"
restart "$moved"
moved=$(node recorder-1 pid)
sleep 5
kill -0 "$moved" 2>/dev/null || fail "the moved recorder has stopped: $(tail -1 "$W/cluster/logs/recorder-1.log")"
restart "${others[@]}"
[ "$(node recorder-1 pid)" = "$moved" ] || fail "the moved recorder had to be started again"
kill -9 "$(node recorder-3 pid)"
r capture show c >"$W/show.log" 2>&1 || fail "capture show: $(tail -1 "$W/show.log")"
