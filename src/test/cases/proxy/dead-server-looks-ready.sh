# Class: HARM
# Right: while production is down, its clients get what they would directly: pg_isready fails, and libpq goes on to the next host of its list (PP2).
# Takes: an ordinary fault: the server is stopped, or one gateway cannot reach it. No capture is needed.
. "$CASES_LIB"
servers; q "$SERVER" -c 'CREATE DATABASE app'; cluster
port=${GW##*:}; port=${port%%/*}
pg "$OLD/pg_ctl" -s -w -D "$W/production" -m fast stop; rm -rf "$W/production"

# seen PORT: what a health check says, and whether a client with a second host connects.
seen() {
  "$OLD/pg_isready" -q -h 127.0.0.1 -p "$1" -d app -U postgres && echo -n 'pg_isready says "accepting connections"' || echo -n 'pg_isready fails'
  answers "postgresql://postgres@127.0.0.1:$1,127.0.0.1:$TP/app" && echo ' and libpq tries the next host' || echo ' and libpq never tries the next host'
}
direct=$(seen "$PP")
[ "$direct" = 'pg_isready fails and libpq tries the next host' ] || fail "set-up: directly, $direct"
[ -z "${CONTROL:-}" ] || port=$PP
through=$(seen "$port")
[ "$through" = "$direct" ] || fail "with production down, directly $direct; at the gateway $through"
