# A job bypasses the gateways while a capture records row changes, and production's clock is put forward by 8 s. The server takes the gateway
# for silent, and ends its sender. The capture must be complete and `consistent`. Promises: X15 (a forward clock jump makes no gap) and X16.
# CONTROL=1 leaves the clock alone.
. "$CASES_LIB"
servers
faketime=$(find /usr/lib -name libfaketime.so.1 | head -1)
[ -n "$faketime" ] || fail "set-up: libfaketime is missing"
echo +0 >"$W/clock"
pg "$OLD/pg_ctl" -s -D "$W/production" stop
LD_PRELOAD=$faketime FAKETIME_TIMESTAMP_FILE=$W/clock FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 \
  start_server "$OLD" production "$PP" '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
cluster
start
[ "$(q "$DIRECT" -c 'SELECT count(*) FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid')" = 1 ] || fail "set-up: no row changes are recorded"
repeat 200 'UPDATE t SET n = @; SELECT pg_sleep(0.02)' | q "$DIRECT" >/dev/null &
job=$!
sleep 2
echo +8 >"$W/later"
trigger mv "$W/later" "$W/clock"
wait $job
q "$GW" -c 'TABLE t' >/dev/null
r capture stop c >"$W/stop.log" 2>&1 || fail "capture stop: $(grep -i 'gap\|row changes' "$W/stop.log" | tr '\n' ' ') $(grep -o 'terminating walsender.*' "$W/production.log")"
expect consistent
