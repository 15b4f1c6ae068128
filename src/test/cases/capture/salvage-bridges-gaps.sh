# A session changes a setting in a way that cannot be recorded. Then a gateway is killed under load, with a transaction open, and started again.
# Right: all record again, the capture is refused, and its salvage stands by itself and replays in every way. Promises B1, B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
GATEWAYS=2
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "$TABLES"
cluster
first=$(node production-gateway-1 url) second=$(node production-gateway-2 url) pid=$(node production-gateway-2 pid)
start_g
q "$first" -c 'SELECT 1' -c BEGIN -c 'INSERT INTO t (n) VALUES (0)' -c "UPDATE pg_settings SET setting = 'German' WHERE name = 'DateStyle'" -c COMMIT \
  -c "SELECT date '2020-02-03', count(*) FROM t" >/dev/null || fail "set-up: the first client"
printf '%s;\n' BEGIN 'INSERT INTO t (n) VALUES (0) RETURNING id' 'UPDATE total SET n = n + 1 WHERE id = 1 RETURNING n' COMMIT 'SELECT count(*) FROM t' >"$W/load.sql"
"$OLD/pgbench" -n -c 3 -R 40 -T 400 -f "$W/load.sql" "$first" >/dev/null 2>&1 &
load=$!
"$OLD/pgbench" -n -c 3 -R 40 -T 400 -f "$W/load.sql" "$second" >/dev/null 2>&1 &
q "$second" -c BEGIN -c 'INSERT INTO t (n) VALUES (0)' -c 'SELECT pg_sleep(400)' >/dev/null 2>&1 &
await activity "wait_event = 'PgSleep'"
await confirmed 500
crash "$pid"
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
back=$(date -u +%FT%T.999999Z)
serve "$second"
kill "$load"
stop_g unsealed
holds g "all(.gaps[] | select(.code == \"unsealed\"); .to <= \"$back\")"
r replay g >"$W/refusal.log" 2>&1
[ $? = 3 ] && grep -q 'capture salvage g' "$W/refusal.log" || fail "the refusal: $(tail -1 "$W/refusal.log")"

salvage
# The first session counts twice, and the last ran through the restarted gateway.
holds c '.state == "complete" and .requests >= 480 and .sessions == 9'
r capture show g --json >"$W/g.json"
holds g '.state == "gap"'
for command in 'delete g' 'verify c' 'export c' "pack c $W/c.pack --unencrypted" 'delete c' "unpack $W/c.pack"; do
  r capture $command >"$W/command.log" 2>&1 || fail "capture $command: $(tail -1 "$W/command.log")"
done
verdict consistent
holds run '.final_state == "equal" and .undecidable == 0'
verdict consistent --slices 2
verdict consistent --from 300
catches_a_change
