# A test gateway wakes during a later `replay --no-restore`, with a new session of the earlier run. That writes to a table which the test URL's user does not own.
# Right: the write takes effect once, and the later run is consistent. With CONTROL=1 that user owns the table.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
superuser=${SERVER%/*} SERVER=${SERVER/postgres@/admin@}; GATEWAYS=2 cluster; GW=${GW/postgres@/shop@}
start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
connect = lambda: psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
for _ in range(40):  # They reach every loop of a test gateway, and leave it no session to lose.
    with connect() as session:
        session.execute("SELECT 'first'")
time.sleep(20)
connect().execute("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n")
PY
stop
change -c 'SELECT 1'; database=$superuser/$(q "$TGW" -c 'SELECT current_database()')
trigger q "$database" -c 'ALTER TABLE t OWNER TO postgres; GRANT ALL ON t TO shop'
later=$(node test-gateway-1 pid) earlier=$(node test-gateway-2 pid)
before_finish() { kill -CONT "$later" "$earlier"; kill -9 $(jobs -p); }
q "$database" -c "ALTER SYSTEM SET log_statement = 'all'" -c 'SELECT pg_reload_conf()' >/dev/null
has_run() { [ "$(grep -ac "LOG: .*SELECT 'first'" "$W/test.log")" -ge "$1" ]; }
kill -STOP "$later"
"$REPRISE" replay c --no-restore >"$W/first.log" 2>&1 & first=$!
await has_run 40
await finds "$database" "pg_stat_activity WHERE usename = 'shop' HAVING count(*) = 0"
# The new session falls due, and waits in the paused gateway's socket. The operator gives that run up.
kill -STOP "$earlier"; kill -CONT "$later"
sleep 22; kill_own -9 $first; wait $first 2>/dev/null
timeout 150 "$REPRISE" replay c --no-restore --json >"$W/run.json" 2>"$W/run.log" & second=$!
has_begun() { has_ended $second || has_run 60; }
eventually has_begun
kill -CONT "$earlier"; wait $second
times=$(q "$database" -c 'SELECT n FROM t') got=$(jq -r '.verdict // .error' "$W/run.json")
[ "$times" = 1 ] && [ "$got" = consistent ] || fail "the write took effect $times times, and the verdict is $got"
