# Class: PROMISE
# Right: the reader lets go after 30 s without recorders, and the guard then drops the spare (PW3; postgres-row-changes.md, "The slot").
# Takes: an ordinary fault: two recorders are away under a light load.
# Cores: 2, exclusive
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, v text)'
cluster; start
finds "$DIRECT" pg_replication_slots || fail "set-up: there is no slot"
recorders="$(node recorder-1 pid) $(node recorder-2 pid)"
before_finish() { kill -CONT $recorders; r capture abort c >/dev/null; }
kill -STOP $recorders
bytes=10; [ -z "${CONTROL:-}" ] || bytes=4000000
began=$SECONDS
while finds "$DIRECT" pg_replication_slots; do
  [ $((SECONDS - began)) -lt 90 ] || fail "the slot is still there after 90 s without recorders"
  setup -c "INSERT INTO t (v) VALUES (repeat('x', $bytes))"
  sleep 0.5
done
