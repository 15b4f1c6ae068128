# A pooler's name in transaction mode leads to another server, and its session stays open through two captures. In the second, a reload points it at production.
# Right: the first capture has none of its requests and no gap. The second has its reads of production, or a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; q "$SERVER" -c 'CREATE DATABASE copy'
pooler "reports = host=127.0.0.1 port=$TP dbname=copy pool_mode=transaction"
cluster "$POOLER"
exec 3> >(q "${GW/\/app//reports}" >"$W/reports" 2>&1)
answered() { [ "$(grep -cx "$2" "$W/reports")" = "$1" ]; }
r capture start first >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
q "$GW" -c 'SELECT 1' >/dev/null
repeat 20 'BEGIN; SELECT current_database(); COMMIT; SELECT FROM pg_sleep(0.02) WHERE false' >&3; await answered 20 copy
r capture stop first >"$W/stop.log" 2>&1 || fail "capture stop: $(grep -i -m1 gap "$W/stop.log")"
[ "$(r capture show first --json | jq .requests)" = 1 ] || fail "the first capture has another database's requests"
start
repeat 1 'SELECT current_database()' >&3; await answered 21 copy
sed -i "s/port=$TP dbname=copy/port=$PP dbname=app/" "$W/pooler.ini"; q "${POOLER%/*}/pgbouncer" -c RELOAD -c 'WAIT_CLOSE reports'
repeat 10 'SELECT current_database()' >&3; await answered 10 app
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 10
exec 3>&-
