# Class: LOSS
# Right: every request that a gateway passes to the captured database is in the capture, or the capture has a gap (the brief, PP3).
# Takes: PgBouncer with a pool for reports in transaction mode. It leads to another server, as to a replica, and a RELOAD in the window points it at production.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; q "$SERVER" -c 'CREATE DATABASE copy'
for url in "$DIRECT" "${SERVER%/*}/copy"; do q "$url" -c 'CREATE TABLE orders AS SELECT id FROM generate_series(1, 100) id'; done
first="port=$PP dbname=app"; trigger declare -g first="port=$TP dbname=copy"
pooler "app_reports = host=127.0.0.1 $first pool_mode=transaction"
cluster "$POOLER"; start
q "$GW" -c 'UPDATE orders SET id = 0 WHERE id = 1'
{ echo 'SELECT 1;'
  echo "\\! sed -i 's/$first/port=$PP dbname=app/' $W/pooler.ini; psql -Xq ${POOLER%/*}/pgbouncer -c RELOAD -c 'WAIT_CLOSE app_reports'"
  repeat 100 'SELECT current_database(), count(*) FROM orders WHERE id > @'
} | q "${GW/\/app//app_reports}" >"$W/reports"
[ "$(grep -c '^app|' "$W/reports")" = 100 ] || fail "set-up: the reports did not reach production"
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 101
