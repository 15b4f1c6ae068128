# With no capture, 250 clients each ask for 20 MB of rows, and read them only once all their servers are stuck, as behind a stalled network.
# Right: all get their rows through a gateway with 192 MiB, as they do directly. With CONTROL=1 each reads at once.
. "$CASES_LIB"
servers '-c max_connections=300'
cluster; heap 192 production-gateway
"$PY" - "$GW" <<'PY' || { grep -rh 'out of memory' "$W/cluster" | tail -1; exit 1; }
import os, psycopg2, sys
from _wait import until
from _wire import Wire, simple
sessions = [Wire(psycopg2.connect(sys.argv[1], sslmode="disable")) for _ in range(250)]
watcher = psycopg2.connect(os.environ["DIRECT"])
watcher.autocommit = True
def stuck():
    cursor = watcher.cursor()
    cursor.execute("SELECT bool_and(wait_event = 'ClientWrite' AND wait_event IS NOT NULL) FROM pg_stat_activity WHERE starts_with(query, 'SELECT repeat') HAVING count(*) IN (0, 250)")
    return cursor.fetchall() == [(True,)]
def read(session):
    tail = b""
    while not tail.endswith(b"Z\0\0\0\5I"):
        more = session.socket.recv(1 << 20)
        if not more:
            sys.exit("the connection was lost")
        tail = tail[-6:] + more[-6:]
for session in sessions:
    session.socket.sendall(simple("SELECT repeat('x', 1000) FROM generate_series(1, 20000)"))
    if os.environ.get("CONTROL"):
        read(session)
if not os.environ.get("CONTROL"):
    until(stuck)
    for session in sessions:
        read(session)
PY
all_running
