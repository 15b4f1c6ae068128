# Two of production's voters have lost their folders, so the store rightly refuses to serve. `up` exits 0 with "13 of 13 nodes are running" and
# the URLs, and warns of nothing. Every /health says ok, and each client waits 30 s to be told that too few nodes are up.
# Right: `up` fails or warns, and points to the remedy, which then works. Promise: O4, `up` "returns once they serve".
# Cause: Startup waits only until each node answers, and never asks whether the store has a sequencer or LossCheck refuses.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'INSERT INTO t VALUES (1), (2)'
r down >/dev/null 2>&1 || fail "set-up: down"
voter=$W/cluster/nodes/production-store
rm -r "$voter-1"; trigger rm -r "$voter-2"
r up >"$W/up.log" 2>&1; code=$?
rows=$(q "$GW" -c 'SELECT count(*) FROM t' 2>&1)
[ "$rows" != 2 ] || exit 0
said=$(grep -v '^starting' "$W/up.log")
r down >/dev/null 2>&1 || fail "down refuses"
cp -r "$voter-3/data/log" "$voter-1/data"; cp -r "$voter-3/data/log" "$voter-2/data"; rm "$voter"-?/data/term
r up >"$W/up.log" 2>&1
[ "$(q "$GW" -c 'INSERT INTO t VALUES (3)' -c 'SELECT count(*) FROM t' 2>&1)" = 3 ] || fail "the documented remedy does not work"
[ $code != 0 ] || grep -qi 'refus\|sequencer\|not serve' <<<"$said" || fail "up exited 0 with \"$(head -1 <<<"$said")\", and a client got: $rows"
