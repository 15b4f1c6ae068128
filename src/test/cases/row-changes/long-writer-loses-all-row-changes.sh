# A client's writer stays open while production logs more than the slot may hold back, in a capture with a small bypassing write. Right: the capture is complete.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=32MB'; setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
setup -c 'INSERT INTO t VALUES (1)'
exec 3> >(q "$GW" >"$W/writer" 2>&1)
echo 'BEGIN; INSERT INTO t VALUES (2) RETURNING id;' >&3; await grep -qx 2 "$W/writer"
has_no_slot() { ! finds "$DIRECT" pg_replication_slots; }
outlast() {
  for _ in 1 2 3 4; do q "${DIRECT%/*}/postgres" -c "SELECT pg_logical_emit_message(false, 'filler', ''), pg_switch_wal()" >/dev/null; done
  await has_no_slot
}
trigger outlast
echo 'COMMIT; SELECT 3;' >&3; await grep -qx 3 "$W/writer"; exec 3>&-
r capture stop c >"$W/stop.log" 2>&1 || fail "capture stop: $(grep -m1 -o 'the capture does without its row changes.*' "$W/stop.log" || tail -1 "$W/stop.log")"
