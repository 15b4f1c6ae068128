# Behind a pooler, other names lead to the captured database, to another one, to one of the same name on another server, and to the pooler's console.
# Right: only the first is recorded, whether its session began before the start or after, and no client notices.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; setup -c 'CREATE TABLE orders AS SELECT id FROM generate_series(1, 100) id'
echo '"postgres" ""' >"$W/users"
cat >"$W/pooler.ini" <<INI
[databases]
app = host=127.0.0.1 port=$PP
app_reports = host=127.0.0.1 port=$PP dbname=app pool_size=5
other = host=127.0.0.1 port=$PP dbname=postgres
far = host=127.0.0.1 port=$TP dbname=app
[pgbouncer]
pool_mode = session
listen_addr = 127.0.0.1
listen_port = $((PORT + 92))
unix_socket_dir =
auth_type = trust
admin_users = postgres
auth_file = $W/users
ignore_startup_parameters = extra_float_digits
pidfile = $W/pooler.pid
logfile = $W/pooler.log
INI
POOLER=${DIRECT/$PP/$((PORT + 92))}
pg pgbouncer -q -d "$W/pooler.ini"; await answers "$POOLER"
cluster "$POOLER"
q "$SERVER" -c 'CREATE DATABASE app'
"$PY" - "$GW" <<'PY' || exit 1
import os, psycopg2, subprocess, sys
from _wire import SYNC, Wire, bind, execute, parse, simple
def connect(name): return Wire(psycopg2.connect(sys.argv[1], dbname=name, sslmode="disable"))
names = "app_reports", "other", "far"
early, console = [connect(name) for name in names], connect("pgbouncer")
version = console.say(simple("SHOW VERSION"))
for session in early:
    session.say(parse("", "SELECT 7"), SYNC)
subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True)
for session in early:
    heard = session.say(bind("", ""), execute(""), SYNC)
    assert heard == "2 D:7 C:SELECT 1 Z:I", heard
for name in names:
    heard = connect(name).say(simple("SELECT 8"))
    assert heard == "T D:8 C:SELECT 1 Z:I", heard
assert console.say(simple("SHOW VERSION")) == connect("pgbouncer").say(simple("SHOW VERSION")) == version
PY
stop
requests=$(r capture show c --json | jq .requests)
[ "$requests" = 2 ] || fail "the capture has $requests requests, and its database had 2"
expect consistent
