# A capture writes 20 rows, reads another 5,000 times, reads each of the 20 once, and deletes them all. In the replay, faulty memory on the two followers
# of the test store spoils one of those rows after it was written. The sequencer's cache has it right.
# Right: `regressions`, with that one read as the mismatch. With CONTROL=1 the memory is sound, and the run is `consistent`.
# Promise: B9, R3, R21.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' -c "INSERT INTO t VALUES (0, 'often read')" || fail "set-up: no table"
{ repeat 20 "INSERT INTO t VALUES (@000, 'item @ costs 1000 euros')"
  echo '\! sleep 20'
  repeat 5000 'SELECT note FROM t WHERE id = 0'
  repeat 20 'SELECT note FROM t WHERE id = @000'
  echo 'DELETE FROM t WHERE id > 0;'; } >"$W/client.sql"
capture -f "$W/client.sql"
timeout 200 "$REPRISE" replay c --json >"$W/run.json" 2>"$W/run.log" &
replay=$!
written() { [ "$(q "$TGW" -c 'SELECT count(*) FROM t' 2>/dev/null)" = 21 ]; }
await written
r pause >/dev/null
r status --json >"$W/status.json"
[ "$(jq .replay.replayed "$W/status.json")" -le 5000 ] || fail "set-up: the rows have been read"
followers=$(jq -r '.nodes[] | select(.side == "test" and .role == "store" and .detail != "sequencer") | .pid' "$W/status.json")
spoiled() { q "$TGW" -c 'SELECT note FROM t' | grep -q 9000; }
# A row that the sequencer's own shard serves stays right.
for item in $(trigger seq 20); do
  bad_memory "item $item costs 1000" "item $item costs 9000" $followers
  ! spoiled || break
done
trigger spoiled || fail "set-up: no shard gives a wrong row"
r resume >/dev/null
wait "$replay"
right='regressions 1'
[ -z "${CONTROL:-}" ] || right='consistent 0'
got="$(verdict) $(jq .mismatches "$W/run.json")"
[ "$got" = "$right" ] || fail "the verdict and its mismatches: $got"
