# A gateway is drained in a capture and started again. It gets only health checks, an idle login, and a query to another database. The capture has a gap.
# Right: it is complete, as no request is missing. A statement on a login from then still makes a gap. Promise X12. CONTROL=1 sends nothing.
# Cause: source/Enrolment marked a life as late at its first connection.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
cluster
second=$(node production-gateway-2 url)
again() { { r drain production-gateway-2 && r up; } >"$W/again.log" 2>&1 || fail "set-up: $(tail -1 "$W/again.log")"; }
start
again
trigger pg_isready -q -t 60 -d "$second" || fail "the gateway is not ready"
trigger q "$second" </dev/null || fail "the gateway takes no login"
trigger q "${second%/*}/postgres" -c 'SELECT 1' >/dev/null || fail "the gateway serves no other database"
q "$GW" -c 'TABLE t' >/dev/null
stop
expect consistent
r capture delete c >/dev/null 2>&1
start
again
[ "$(q "$second" -c '\! sleep 2' -c 'TABLE t')" = 1 ] || fail "the gateway does not serve"
r capture stop c >/dev/null 2>&1
whole_or_refused 1
