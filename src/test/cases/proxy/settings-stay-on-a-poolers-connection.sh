# PgBouncer in session mode resets only prepared statements, and the application has the user of production's URL. CONTROL=1 has it reset everything.
# Right: later clients work, whether or not that URL is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
pooler; trigger q "${POOLER%/*}/pgbouncer" -c "SET server_reset_query = 'DEALLOCATE ALL'"
works() { q "$POOLER" -c 'TABLE t' >"$W/client" 2>&1; }
works || fail "set-up: $(cat "$W/client")"
r up --base-port "$PORT" --gateways 1 --agents 1 --planners 1 --production "$POOLER" --test "$SERVER" >"$W/up.log" 2>&1
works || fail "after up, a client got: $(head -1 "$W/client")"
r capture start c >"$W/start.log" 2>&1
works || fail "after the start, a client got: $(head -1 "$W/client")"
