# Right: between captures, a cluster moves from an earlier release to this build while clients work through PgBouncer, and none of them fails.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_pooler.sh"
EARLIER=$(old_release 531c935)/reprise
servers
setup -c 'CREATE TABLE t (k serial PRIMARY KEY)'
[ "$("$EARLIER" --version)" != "$(r --version)" ] || fail "--version does not tell the builds apart"
REPRISE=$EARLIER GATEWAYS=2 first_up --production "$DIRECT" --test "$SERVER"
port_of() { echo $(($(node "$1" port) + 1)); }
# route PORT: has the pooler use that gateway, as the guide says.
route() {
  sed -i "s/^front = .*/front = host=127.0.0.1 port=$1 dbname=app pool_mode=transaction/" "$W/pooler.ini"
  q "${POOLER%/*}/pgbouncer" -c RELOAD || fail "set-up: RELOAD"
}
first=$(port_of production-gateway-1) second=$(port_of production-gateway-2)
pooler "front = host=127.0.0.1 port=$first dbname=app pool_mode=transaction"
FRONT=${POOLER%/*}/front

"$EARLIER" capture start early >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
r up --upgrade >"$W/up.log" 2>&1
[ $? = 3 ] && "$EARLIER" capture stop early >"$W/stop.log" 2>&1 || fail "an upgrade during a capture: $(tail -1 "$W/up.log")"

sessions "$FRONT" >"$W/clients.log" 2>&1 <<PY &
import os
written = 0
while not os.path.exists("$W/enough"):
    with a.connection.transaction():
        a.execute("INSERT INTO t DEFAULT VALUES")
        b.execute("SELECT pg_sleep(0.02)")
    written += 1
print(written)
PY
clients=$!
works() { local before; before=$(q "$DIRECT" -c 'SELECT count(*) FROM t'); eventually finds "$DIRECT" "t WHERE k > $before" || fail "the clients have stopped: $(tail -1 "$W/clients.log")"; }
upgrade() { r up --upgrade >"$W/up.log" 2>&1 && grep -qx "$1" "$W/up.log" || fail "up --upgrade: $(tail -2 "$W/up.log")"; works; }
works
upgrade 'Still on another build: production-gateway-1, production-gateway-2.'
route "$second"
r drain production-gateway-1 >/dev/null || fail "the first drain"
upgrade 'Still on another build: production-gateway-2.'
route "$first"
r drain production-gateway-2 >/dev/null || fail "the second drain"
upgrade 'No node runs another build.'

start; works; stop
touch "$W/enough"
wait "$clients" && [ "$(<"$W/clients.log")" = "$(q "$DIRECT" -c 'SELECT count(*) FROM t')" ] || fail "a client failed: $(tail -1 "$W/clients.log")"
q "${POOLER%/*}/pgbouncer" -c 'KILL front'
expect consistent
