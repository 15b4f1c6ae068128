# After a switchover, production's old server runs as a standby. Right: the stop of a capture with row changes and no copy exits 3 too.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=1GB"
setup -c 'CREATE TABLE t (id serial PRIMARY KEY); CREATE UNLOGGED TABLE u (id serial)'
cluster; r capture start c --no-copy || exit 1
q "$GW" -c 'INSERT INTO t VALUES (1)'
pg "$OLD/pg_ctl" -s -D "$W/production" -m fast stop
trigger pg touch "$W/production/standby.signal"
start_server "$OLD" production "$PP"
r capture stop c >"$W/stop.out" 2>&1
code=$?
[ $code = 3 ] || fail "the stop exits $code, and the capture is still $(r capture show c --json | jq -c '[.state, .gaps]'): $(tail -1 "$W/stop.out")"
