# Class: FALSE
# Right: behind a pooler in session mode, an unchanged server gives no mismatch (PO1, PR10).
# Takes: plain use behind PgBouncer in session mode: one client sets a custom setting, and a later one reads it without having set it.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers
setup -c "CREATE TABLE orders (id int PRIMARY KEY, clerk text DEFAULT current_setting('app.clerk', true))"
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
POOLER=${DIRECT/$PP/$((PORT + 92))}
pg "${PGBOUNCER:-pgbouncer}" -q -d "$W/pooler.ini"; await answers "$POOLER"
production=$DIRECT; trigger declare -g production="$POOLER"
cluster "$production"
start
for i in $(seq 10); do
  q "$GW" -c "SET app.clerk = 'ann'" -c "INSERT INTO orders VALUES ($i)"
  q "$GW" -c "INSERT INTO orders VALUES (-$i)" -c 'SELECT count(clerk) FROM orders' >/dev/null
done
stop
expect 'consistent|inconclusive'
