# Each write takes effect once, and an unchanged server has no regression, if a test gateway wakes with an earlier run's requests.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
superuser=${SERVER%/*} SERVER=${SERVER/postgres@/admin@}; GATEWAYS=2 cluster; GW=${GW/postgres@/shop@}
capture -c "SELECT 'first'" -c '\! sleep 8' -c 'UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n'
change -c 'SELECT 1'; database=$superuser/$(q "$TGW" -c 'SELECT current_database()')
trigger q "$database" -c 'ALTER TABLE t OWNER TO postgres; GRANT ALL ON t TO shop'
gateways=$(node test-gateway-1 pid; node test-gateway-2 pid)
before_finish() { kill -CONT $gateways; kill -9 $(jobs -p); }
rests="pg_stat_activity WHERE usename = 'shop' AND query LIKE '%first%'"
"$REPRISE" replay c --no-restore >"$W/first.log" 2>&1 & first=$!
await finds "$database" "$rests"
port=$(q "$database" -c "SELECT client_port FROM $rests")
gateway=$(ss -Htnp "sport = :$port and dport = :$TP" | grep -oP 'pid=\K\d+' | grep -Fx "$gateways")
# The write falls due, and waits in the paused gateway's socket. The operator gives that run up.
kill -STOP "$gateway" || fail "set-up: no gateway has the session"
sleep 10; crash $first 2>/dev/null
timeout 150 "$REPRISE" replay c --no-restore --json >"$W/run.json" 2>"$W/run.log" & second=$!
has_begun() { has_ended $second || finds "$database" "$rests AND client_port <> $port"; }
eventually has_begun
kill -CONT "$gateway"; wait $second
times=$(q "$database" -c 'SELECT n FROM t') got=$(jq -r '.verdict // .error' "$W/run.json")
[ "$times" -le 1 ] && [ "$got" != regressions ] || fail "the write took effect $times times, and the verdict is $got"
echo "the write took effect $times times, and the verdict is $got"
