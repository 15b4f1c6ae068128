# Several `capture stop` commands race on a capture with row changes and a write that bypasses the gateways.
# Right: all give the one verdict, and the capture verifies and replays. Promises C7, X10.
# Cause: as in racing-stops-fail. The seal of the row changes is one more stage to agree on.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, at timestamptz DEFAULT clock_timestamp())'
cluster
start
setup -c 'INSERT INTO t VALUES (0)'
repeat 1000 'INSERT INTO t DEFAULT VALUES' | q "$GW"
for n in 1 2 3; do
  r capture stop c --json >"$W/stop$n.json" 2>"$W/stop$n.log" &
  stops[n]=$!
done
for n in 1 2 3; do wait "${stops[n]}" || fail "stop $n: $(jq -r '.error // .gaps' "$W/stop$n.json")"; done
cmp -s "$W/stop1.json" "$W/stop2.json" && cmp -s "$W/stop1.json" "$W/stop3.json" || fail "the verdicts differ"
r capture verify c >"$W/verify.log" 2>&1 || fail "verify: $(tail -1 "$W/verify.log")"
expect consistent
