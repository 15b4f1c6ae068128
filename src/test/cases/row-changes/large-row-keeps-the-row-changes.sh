# A client writes a row of 70 MiB, in a capture with row changes and a small bypassing write. Right: the capture is complete.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup -c 'CREATE TABLE t (id int PRIMARY KEY, v text)'
cluster; start
setup -c "INSERT INTO t VALUES (1, 'small')"
trigger q "$GW" -c "INSERT INTO t VALUES (2, repeat('x', 70 << 20))" || fail "set-up: the client failed"
r capture stop c >"$W/stop.log" 2>&1 || fail "capture stop: $(grep -m1 'were lost' "$W/stop.log" || tail -1 "$W/stop.log")"
expect consistent
