# Right: sessions that keep within their limits get 53200 from the shared budget, and never fill a gateway's heap.
# Cause: Portal.keep counts only the statement's text and its arguments, and neither the portal itself nor its name.
# Takes: something rare: about a thousand sessions that each keep nearly 1,000 portals open in a transaction, at a heap of 256 MiB.
. "$CASES_LIB"
store
heap 256 production-gateway
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
timeout 150 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 10 || echo 999)" <<'PY' >"$W/client.out" 2>&1
import psycopg2, resource, sys
from _wire import SYNC, Wire, bind, parse, simple
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
sessions = []
for n in range(1900):
    sessions.append(Wire(psycopg2.connect(sys.argv[1], sslmode="disable")))
    sessions[-1].say(simple("BEGIN"))
    said = sessions[-1].say(parse("s", "SELECT id FROM t"), *(bind(f"C_{i}", "s") for i in range(int(sys.argv[2]))), SYNC)
    print("session", n + 1, said[-12:], flush=True)
PY
grep -q '^session 1 .*2 Z:T' "$W/client.out" || fail "set-up: $(tail -1 "$W/client.out")"
! grep -qa OutOfMemoryError "$W"/cluster/logs/production-gateway-* || fail "the gateway ran out of heap after $(grep -c '^session' "$W/client.out") sessions, and is $(node production-gateway-1 state)"
all_running
tail -1 "$W/client.out"
