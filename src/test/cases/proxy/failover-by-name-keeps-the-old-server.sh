# Class: HARM
# Right: once production's name leads to another server, a new client of the gateway gets there, as it would directly (PP2), or the pages give the delay.
# Takes: an ordinary fault: a failover that moves production's name, as on a managed service.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE orders (id int PRIMARY KEY)'
pg "$OLD/pg_basebackup" -d "$DIRECT" -D "$W/standby" -R -c fast -N
before_finish() { pg "$OLD/pg_ctl" -s -D "$W/standby" -m immediate stop; }
start_server "$OLD" standby "$PP" "-c listen_addresses=127.0.0.2 -k $W/standby"
echo '127.0.0.1 orders.test' >"$W/hosts"
export REPRISE_JAVA_OPTIONS=-Djdk.net.hosts.file=$W/hosts REPRISE_NODE_JAVA_OPTIONS=-Djdk.net.hosts.file=$W/hosts
first_up --production "${DIRECT/127.0.0.1/orders.test}?sslmode=disable"
sleep 31
answers "$GW" || fail "set-up: the gateway does not answer"
pg "$OLD/pg_ctl" -s -D "$W/standby" promote
echo '127.0.0.2 orders.test' >"$W/hosts"
sleep 15
[ -z "${CONTROL:-}" ] || sleep 16
server=$(q "$GW" -c 'INSERT INTO orders VALUES (1) RETURNING inet_server_addr()')
[ "$server" = 127.0.0.2 ] || fail "15 s after the name moved, a new client's write was confirmed by the old server, $server"
