# The server ends sessions that hold an advisory lock, idle or busy, while another waits for it. Right: `consistent`. Promises B2, V1.
. "$CASES_LIB"
servers
cluster
start
"$PY" - "$GW" "$DIRECT" <<'PY' || fail "set-up: the clients failed"
from _wait import waits
import contextlib, psycopg, sys, threading
admin = psycopg.connect(sys.argv[2], autocommit=True)
def sleep(c):
    with contextlib.suppress(psycopg.Error):
        c.execute("SELECT pg_sleep(100)")
for busy in [False, True] * 10:
    a, b = (psycopg.connect(sys.argv[1], autocommit=True) for _ in "ab")
    holder = a.info.backend_pid
    a.execute("SELECT pg_advisory_lock(7)")
    threads = [threading.Thread(target=b.execute, args=["SELECT pg_advisory_lock(7)"]), threading.Thread(target=sleep if busy else id, args=[a])]
    [thread.start() for thread in threads]
    waits(b, "Lock")
    waits(a, "PgSleep" if busy else "ClientRead")
    admin.execute("SELECT pg_terminate_backend(%s)", [holder])
    [thread.join() for thread in threads]
    b.execute("SELECT pg_advisory_unlock(7)")
    a.close()
    b.close()
PY
stop
expect consistent
