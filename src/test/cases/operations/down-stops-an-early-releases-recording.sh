# Today's `down` meets the nodes of release bcbfb27, which cannot be asked whether they record, during a capture.
# Right: on PostgreSQL it refuses until that build has stopped the capture. On the store it stops them, and the capture is whole after the upgrade.
# Promise: docs/guides/operations.md, "`status`, `drain` and `down` work on any build's nodes".
. "$CASES_LIB"
new=$REPRISE old=$(old_release bcbfb27)/reprise
REPRISE=$old
servers
cluster
start
"$new" down >"$W/down.log" 2>&1
grep -q 'is recording' "$W/down.log" || fail "down during a capture: $(head -1 "$W/down.log")"
stop
"$new" down >"$W/down.log" 2>&1 || fail "down: $(head -1 "$W/down.log")"
rm -r "$W/cluster"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
start
repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
REPRISE=$new
r down >"$W/down.log" 2>&1 || fail "down on the store: $(head -1 "$W/down.log")"
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
stop
whole_or_refused 20
expect consistent
