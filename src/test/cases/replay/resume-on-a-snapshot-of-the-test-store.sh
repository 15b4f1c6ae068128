# The test store's folders are copied at one instant while it runs, and the replay goes on in the same attempt. The copies are then put back.
# Right: `--resume` starts over, which it does not after a mere restart. Promises B3, B8, R2, R12, R15.
. "$CASES_LIB"
store
nodes=$(dirname "$(node test-store-1 dir)")
restart() { r down >/dev/null 2>&1; "$@"; r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
put_back() { for n in 1 2 3; do rm -rf "$nodes/test-store-$n/data" && mv "$W/copy-$n" "$nodes/test-store-$n/data"; done; }
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
repeat 300 'INSERT INTO t VALUES (@); SELECT count(*) FROM t' | capture
expect inconclusive --until 100
restart true
expect inconclusive --resume --until 200
! grep -q 'starting the run over' "$W/run.log" || fail "it started over after a restart"
mapfile -t voters < <(r status --json | jq '.nodes[] | select(.name | test("^test-store-[123]$")) | .pid')
kill -STOP "${voters[@]}" || fail "set-up: no voters"
for n in 1 2 3; do cp -a "$nodes/test-store-$n/data" "$W/copy-$n"; done
kill -CONT "${voters[@]}"
expect inconclusive --resume --until 400
restart trigger put_back
expect consistent --resume
trigger grep -q 'starting the run over' "$W/run.log" || fail "it did not start over"
