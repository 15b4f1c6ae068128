# A stop is killed once it has ended the window, and production restarts before the next one. The slot is gone, and the recorders have all of the window's changes.
# Right: the capture keeps its row changes, so its bypassing write is no gap.
# Cluster: cold
. "$CASES_LIB"
LOGICAL='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
servers "$LOGICAL"; setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
setup -c 'INSERT INTO t VALUES (1)'; q "$GW" -c 'TABLE t' >/dev/null
"$REPRISE" capture stop c >"$W/first-stop.log" 2>&1 & stopping=$!
await grep -q sealing "$W/cluster/logs/production-gateway-1.log"
kill_own -9 $stopping; wait $stopping 2>/dev/null
setup -c 'INSERT INTO t VALUES (2)'
later=$(q "$DIRECT" -c 'SELECT pg_current_wal_lsn()')
is_stored() { ! finds "$DIRECT" "pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE confirmed_flush_lsn < '$later'"; }
await is_stored
restart() { pg "$OLD/pg_ctl" -s -D "$W/production" -m fast stop; start_server "$OLD" production "$PP" "$LOGICAL"; }
trigger restart
stop
expect consistent
