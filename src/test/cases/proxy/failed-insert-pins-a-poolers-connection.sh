# Right: behind a pooler, probes are safe in every mode. A client whose INSERT fails gives its server connection back, as it does with no capture.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN'; done
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, due date); GRANT ALL ON parcel, parcel_id_seq TO shop'
printf '"%s" ""\n' postgres shop >"$W/users"
cat >"$W/pooler.ini" <<INI
[databases]
app = host=127.0.0.1 port=$PP
[users]
postgres = pool_mode=session
[pgbouncer]
pool_mode = transaction
default_pool_size = 12
query_wait_timeout = 5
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
"$PY" - "${GW/postgres@/shop@}" <<'PY'
import psycopg2, sys
clients = [psycopg2.connect(sys.argv[1]) for _ in range(13)]
for client in clients[:12]:
    try:
        client.cursor().execute("INSERT INTO parcel (due) VALUES (%s)", ["2027-02-30"])
    except psycopg2.DataError:
        client.rollback()
try:
    clients[12].cursor().execute("SELECT 1")
except psycopg2.Error as error:
    sys.exit(f"12 idle clients, each after one failed INSERT, hold the whole pool, and the next one gets: {str(error).splitlines()[0]}")
PY
