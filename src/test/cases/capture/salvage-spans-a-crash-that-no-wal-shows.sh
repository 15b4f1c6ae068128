# Production crashes twice. The first time the gateway has no session and stands still, until that part of the WAL has been recycled.
# Right: the salvage ends before the first crash, and an unchanged server gives no regression. Promise B3. With CONTROL=1 the WAL stays.
. "$CASES_LIB"
restart() { pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop; start_server "$OLD" production "$PP"; }
serve() { repeat 10 'INSERT INTO t (n) VALUES (@); SELECT count(*) FROM cache' | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the client"; }
confirmed() { r capture show g --json | jq -e ".requests >= $1" >/dev/null; }
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY); INSERT INTO cache VALUES (1)'
cluster
gateway=$(node production-gateway-1 pid)
before_finish() { kill -CONT "$gateway"; }
r capture start g >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
serve; await confirmed 20
recorder=$(node recorder-1 dir)
wal_parts() { grep -rao --include='*durable*' 'trail/[0-9a-f]*' "$recorder" | sort -u | wc -l; }
has_read_the_wal() { setup -c "SELECT pg_logical_emit_message(false, '', '')" && [ "$(wal_parts)" -ge "$1" ]; }
await has_read_the_wal $(($(wal_parts) + 2))
kill -STOP "$gateway"
restart
for _ in 1 2 3; do trigger setup -c 'SELECT pg_switch_wal()' -c CHECKPOINT; done
kill -CONT "$gateway"
await answers "$GW"
serve; await confirmed 40
restart
await answers "$GW"
r capture stop g >"$W/stop.log" 2>&1
[ $? = 3 ] || fail "set-up: the stop found no gap"
r capture salvage g c >"$W/salvage.log" 2>&1 || fail "capture salvage: $(tail -1 "$W/salvage.log")"
expect consistent
jq -e '.reads >= 9' "$W/run.json" >/dev/null || fail "the salvage has only $(jq .reads "$W/run.json") reads"
