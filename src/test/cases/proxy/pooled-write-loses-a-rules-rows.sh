# Right: a simple write gets a rule's rows, as it does directly. What cannot be recorded as it is goes through, and makes a gap.
. "$CASES_LIB"
before_finish() { kill -KILL "$(cat "$W/pooler.pid")"; }
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN'; done
setup -c 'CREATE TABLE parcel (n int); GRANT ALL ON parcel TO shop'
printf '"%s" ""\n' postgres shop >"$W/users"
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
cluster "$POOLER"; trigger start
setup -c 'CREATE RULE answer AS ON INSERT TO parcel DO ALSO SELECT NEW.n'
[ "$(q "${POOLER/postgres@/shop@}" -c 'INSERT INTO parcel VALUES (7)')" = 7 ] || fail "set-up: the pooler itself gives no row"
through=$(q "${GW/postgres@/shop@}" -c 'INSERT INTO parcel VALUES (7)' 2>&1)
[ "$through" = 7 ] || fail "the pooler answers the INSERT with the row 7, and the gateway with ${through:-no row}"
