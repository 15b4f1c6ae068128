# Class: LOSS
# Right: every request that a gateway passes to the captured database is in the capture, or the capture has a gap (README's Limits, PP3).
# Takes: plain use behind PgBouncer: two entries for one database, as for a separate pool for reports.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; setup -c 'CREATE TABLE orders AS SELECT id FROM generate_series(1, 100) id'
echo '"postgres" ""' >"$W/users"
cat >"$W/pooler.ini" <<INI
[databases]
app = host=127.0.0.1 port=$PP
app_reports = host=127.0.0.1 port=$PP dbname=app pool_size=5
[pgbouncer]
pool_mode = session
listen_addr = 127.0.0.1
listen_port = $((PORT + 92))
unix_socket_dir =
auth_type = trust
auth_file = $W/users
ignore_startup_parameters = extra_float_digits
pidfile = $W/pooler.pid
logfile = $W/pooler.log
INI
POOLER=${DIRECT/$PP/$((PORT + 92))}
pg pgbouncer -q -d "$W/pooler.ini"; await answers "$POOLER"
cluster "$POOLER"
r capture start c >"$W/start.log" 2>&1 || { grep -q pooler "$W/start.log" && exit 0; fail "set-up: $(tail -1 "$W/start.log")"; }
reports=$GW; trigger declare -g reports="${GW/\/app//app_reports}"
q "$GW" -c 'UPDATE orders SET id = 0 WHERE id = 1'
repeat 100 'SELECT count(*) FROM orders WHERE id > @' | q "$reports" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the reports failed"
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 101
