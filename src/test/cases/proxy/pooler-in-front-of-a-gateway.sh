# PgBouncer in transaction mode stands between eight clients and a recording gateway. Right: no client fails, and the replay finds no mismatch. Promise: X2, B3.
. "$CASES_LIB"
before_finish() { kill "$pooler"; }
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int)'
cluster
port=${GW##*:} POOLED=postgresql://postgres@127.0.0.1:$((PORT + 92))/app
printf '%s\n' '[databases]' "* = host=127.0.0.1 port=${port%%/*} user=postgres" '[pgbouncer]' listen_addr=127.0.0.1 "listen_port=$((PORT + 92))" auth_type=any \
  pool_mode=transaction default_pool_size=3 unix_socket_dir= user=postgres >"$W/pooler.ini"
pgbouncer "$W/pooler.ini" >"$W/pooler.log" 2>&1 &
pooler=$!
await answers "$POOLED"
start
"$PY" - "$POOLED" <<'PY' || fail "a client failed"
import psycopg, sys
from concurrent.futures import ThreadPoolExecutor
def work(n):
    c = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None, application_name=f"client {n}")
    for _ in range(20):
        with c.transaction():
            c.execute(f"SET LOCAL app.tenant = {n}; SELECT 1")
            key, = c.execute("INSERT INTO t (n) VALUES (current_setting('app.tenant')::int) RETURNING id").fetchone()
        assert c.execute("SELECT n FROM t WHERE id = %s", [key]).fetchone() == (n,)
list(ThreadPoolExecutor(8).map(work, range(8)))
PY
stop
no_false_alarm 0
