# An unlogged table is made after the window, while the stop still works. The window has row changes and a bypassing write.
# With CONTROL=1 none is made. Right: the capture has no doubt. Promises C7, C18.
# Cluster: cold
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE jobs (id int PRIMARY KEY)'
cluster
start
setup -c 'INSERT INTO jobs VALUES (1)'
q "$GW" -c 'SELECT count(*) FROM jobs' -c 'INSERT INTO t VALUES (1, 1)' -c 'SELECT n FROM t' >/dev/null
"$REPRISE" capture stop c --json >"$W/stop.json" 2>"$W/stop.log" &
stopping=$!
await grep -q sealing "$W/cluster/logs/production-gateway-1.log"
kill -STOP $stopping
trigger setup -c 'CREATE UNLOGGED TABLE staging (line text)'
kill -CONT $stopping
wait $stopping || fail "capture stop: $(tail -1 "$W/stop.log")"
jq -e '.doubt == null' "$W/stop.json" >/dev/null || fail "$(jq -c .uncertainties "$W/stop.json")"
expect consistent
