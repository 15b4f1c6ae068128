# Right: a salvage ends where production restarted (guides/capture.md, "Salvaging"), and an unchanged server gives no regression.
# Takes: production crashes twice in one capture, the first time while each gateway has at most one session.
. "$CASES_LIB"
options='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
restart() { pg "$OLD/pg_ctl" -s -D "$W/production" -m "$1" stop; start_server "$OLD" production "$PP" "$options"; await answers "$GW"; }
serve() { repeat 10 'INSERT INTO t (n) VALUES (@); SELECT count(*) FROM cache' | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the client"; }
confirmed() { r capture show g --json | jq -e ".requests >= $1" >/dev/null; }
servers "$options"
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY); INSERT INTO cache VALUES (1)'
cluster
r capture start g >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
serve; await confirmed 20
serve; await confirmed 40
restart immediate
serve; await confirmed 60
trigger restart immediate
r capture stop g >"$W/stop.log" 2>&1
[ $? = 3 ] || fail "set-up: the stop found no gap"
r capture salvage g c >"$W/salvage.log" 2>&1 || fail "capture salvage: $(tail -1 "$W/salvage.log")"
expect consistent
