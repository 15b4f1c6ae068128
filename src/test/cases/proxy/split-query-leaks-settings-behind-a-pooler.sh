# Right: behind a pooler, probes are safe in every mode. One query runs on one server connection, so no other client sees what it sets and resets.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN'; done
setup -c 'CREATE SCHEMA tenant; CREATE TABLE tenant.orders (whose text); CREATE TABLE public.orders (whose text)' \
  -c 'GRANT ALL ON SCHEMA tenant TO shop; GRANT ALL ON tenant.orders, public.orders TO shop'
printf '"%s" ""\n' postgres shop >"$W/users"
cat >"$W/pooler.ini" <<INI
[databases]
app = host=127.0.0.1 port=$PP
[users]
postgres = pool_mode=session
[pgbouncer]
pool_mode = transaction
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
pg "${PGBOUNCER:-pgbouncer}" -q -d "$W/pooler.ini"; await answers "$POOLER"
cluster "$POOLER"
trigger r capture start c >"$W/start.log" 2>&1 || { grep -q pooler "$W/start.log" && exit 0; fail "set-up: $(tail -1 "$W/start.log")"; }
"$PY" - "${GW/postgres@/shop@}" <<'PY' || fail "set-up: the clients failed"
import psycopg2, sys
from concurrent.futures import ThreadPoolExecutor
def send(query):
    session = psycopg2.connect(sys.argv[1])
    session.autocommit = True
    for _ in range(500):
        session.cursor().execute(query)
list(ThreadPoolExecutor(4).map(send, 2 * [
    "BEGIN; SET search_path = tenant; INSERT INTO orders VALUES ('tenant'); COMMIT; RESET search_path",
    "INSERT INTO orders VALUES ('public')"]))
PY
astray=$(q "$DIRECT" -c "SELECT count(*) FROM tenant.orders WHERE whose = 'public'")
[ "$astray" = 0 ] || fail "$astray of 1000 inserts ran under another client's search path, and production stored them in that tenant's table"
