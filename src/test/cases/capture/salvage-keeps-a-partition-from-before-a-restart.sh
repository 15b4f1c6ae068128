# With row changes, a job that bypasses the gateway adds a partition and fills it. Later production crashes and restarts.
# Right: the salvage does not end at that job. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
logical='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
servers "$logical"
setup -c "$TABLES" -c 'CREATE TABLE visit (day int PRIMARY KEY) PARTITION BY LIST (day)'
cluster
start_g
serve "$GW"
setup -c 'CREATE TABLE visit_1 PARTITION OF visit FOR VALUES IN (1)' -c 'INSERT INTO visit VALUES (1)'
q "$GW" -c 'TABLE visit' >/dev/null
serve "$GW"
# A salvage ends a moment before the last commit.
sleep 1
serve "$GW"
end=$(q "$DIRECT" -c 'SELECT pg_current_wal_flush_lsn()')
await confirmed 91
await finds "$DIRECT" "pg_replication_slots WHERE confirmed_flush_lsn >= '$end'"
pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop
start_server "$OLD" production "$PP" "$logical"
stop_g production_lost
salvage
verdict consistent
holds run '.reads >= 20'
