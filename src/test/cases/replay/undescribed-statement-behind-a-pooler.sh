# As undescribed-statement-first-runs-after-a-migration, with a pooler between the gateway and the server. Right: no mismatch.
# A pooler may answer a Parse by itself. A Describe of the gateway's own could then wait or fail, so proxy/Tap sends none.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; setup -c 'CREATE TABLE t (n int)'
echo '"postgres" ""' >"$W/users"
cat >"$W/pooler.ini" <<INI
[databases]
app = host=127.0.0.1 port=$PP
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
pooler=${DIRECT/$PP/$((PORT + 92))}
pg pgbouncer -q -d "$W/pooler.ini"; await "$P15/pg_isready" -q -d "$pooler"
cluster "$pooler"
clients <<'PY'
link = a.connection.pgconn
start()
link.prepare(b's', b'INSERT INTO t VALUES ($1)')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
assert link.exec_prepared(b's', [b'\0\0\0\7'], [1]).command_tuples == 1
PY
no_false_alarm 1
