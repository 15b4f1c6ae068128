# A capture loses its replication slot and the spare, and so its row changes. `replay --slices` then blames wal_level, which is logical. Right: it names the loss.
# Cause: ServerSlicer did not read the reason in the row changes' seal.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
start
[ "$(q "$DIRECT" -c 'SELECT bool_and(pg_terminate_backend(active_pid)) FROM pg_replication_slots')" = t ] || fail "set-up: no slot"
repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
stop
r replay c --slices 2 >"$W/run.log" 2>&1
grep -q 'row changes were lost' "$W/run.log" || fail "$(tail -1 "$W/run.log")"
