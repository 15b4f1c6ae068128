# 100 clients each ask for documents of several megabytes, and are slow to read them: by a key, in a scan, and after many reads of small rows.
# The gateway runs out of memory. Right: each gets its rows or 53200, and the memory is free afterwards. Promises S5, S9, S10. With CONTROL=1 there are 3 clients.
# Cause: Backlog counted 1 MiB for each client, whatever waited for it, and a row that found no room was sent all the same.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 300 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 3 || echo 100)" <<'PY' || fail "$(grep -ahom1 -E 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* || echo the clients failed)"
import psycopg, select, socket, sys
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True)
def read_slowly(query, rows):
    clients = [connect() for _ in range(int(sys.argv[2]))]
    for client in clients:
        client.pgconn.send_query(query)
    # Nobody reads until each has more than the 30 bytes that describe its rows.
    for client in clients:
        with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as link:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 100)
            select.select([link], [], [])
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    served = 0
    for client in clients:
        answer = client.pgconn.get_result()
        assert answer.ntuples == rows or answer.error_field(ord("C")) == b"53200", answer.error_message
        served += answer.ntuples == rows
        client.close()
    print(query, served, flush=True)
    assert served > 0
app = connect()
app.execute("CREATE TABLE document (id int PRIMARY KEY, body text)")
for n in range(4):
    app.execute("INSERT INTO document VALUES (%s, %s)", (n, "x" * (8_000_000 if n else 50)))
read_slowly(b"SELECT body FROM document WHERE id = 1", 1)
read_slowly(b"SELECT body FROM document WHERE id > 0", 3)
for _ in range(1000):
    app.execute("SELECT body FROM document WHERE id = 0")
read_slowly(b"SELECT body FROM document WHERE id = 1", 1)
assert len(app.execute("SELECT body FROM document").fetchall()) == 4
PY
all_running
! grep -qaE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* || fail "the gateway ran out of memory"
