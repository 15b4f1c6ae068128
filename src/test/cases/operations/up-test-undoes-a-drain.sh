# `up --test URL` during a capture starts a production gateway that was drained. A client that lists both gateways then reaches it, which is a gap.
# Right: "Production's gateways and a capture that is recording carry on" (operations.md). Promises C6, O8.
# Cause: UpCommand starts every stopped node.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
second=$(node production-gateway-2 url)
start
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: drain"
trigger r up --test "${SERVER%/*}/template1" >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
q "$second" -c 'INSERT INTO t VALUES (1)' 2>/dev/null || q "$GW" -c 'INSERT INTO t VALUES (1)'
stop
