# Class: PROMISE
# Right: a restart of production gives the capture a gap that names it, and `capture stop` exits 3 (PC1, PC2, C3).
# Takes: an ordinary fault: a switchover, after which production's old server runs as a standby.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
q "$GW" -c 'INSERT INTO t VALUES (1)'
pg "$OLD/pg_ctl" -s -D "$W/production" -m fast stop
trigger pg touch "$W/production/standby.signal"
start_server "$OLD" production "$PP"
r capture stop c >"$W/stop.out" 2>&1
code=$?
[ $code = 3 ] || fail "the stop exits $code, and the capture is still $(r capture show c --json | jq -c '[.state, .gaps]'): $(tail -1 "$W/stop.out")"
