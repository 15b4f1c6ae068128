# Today's `down` meets a store of release bcbfb27 during a capture. It refuses, since one gateway stands still, and then since two recorders do.
# Right: the gateways still serve. Promise: docs/guides/operations.md, "stops no node".
# Cause: RecordingGuard drained each such gateway to learn whether it records, before it knew of anything in the way.
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release bcbfb27)/reprise
GATEWAYS=2 store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
start
REPRISE=$new
first=$(node production-gateway-1 url) second=$(node production-gateway-2 pid) recorders=("$(node recorder-1 pid)" "$(node recorder-2 pid)")
before_finish() { kill -CONT "$second" "${recorders[@]}"; }
refused_without() {
  kill -STOP "$@"
  r down --disconnect >"$W/down.log" 2>&1
  [ $? = 3 ] || fail "down was not refused: $(head -1 "$W/down.log")"
  kill -CONT "$@"
  q "$first" -c "INSERT INTO t VALUES ($1)" >"$W/client.out" 2>&1 || fail "after a refused down: $(tail -1 "$W/client.out")"
}
refused_without "$second"
refused_without "${recorders[@]}"
