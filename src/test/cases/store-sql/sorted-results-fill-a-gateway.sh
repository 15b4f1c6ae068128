# Clients ask, one after another, for 600 documents of 100 kB in the order of their titles, and pause for a few seconds before they read.
# The gateway runs out of memory: it exits, which cuts off every client, or a client waits for ever. Right: the rows go at each client's pace, or a statement
# gets 53200. Promises S5, S9, S10. With CONTROL=1 the order is the key's, which needs no sort.
# Cause: SelectPlan.sendPaged sends 1,024 rows at once whatever their size, and the sorter then gives its memory back. Backlog counts each such client as 1 MiB.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 150 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo id || echo title)" <<'PY' >"$W/client.out" 2>&1
import psycopg, select, sys, time
loader = psycopg.connect(sys.argv[1], autocommit=True)
loader.execute("CREATE TABLE document (id int PRIMARY KEY, title text, body text)")
for first in range(0, 600, 30):
    with loader.cursor().copy("COPY document FROM STDIN") as copy:
        copy.write("".join(f"{n}\tt{-n}\t{'x' * 100_000}\n" for n in range(first, first + 30)))
print("loaded", flush=True)
clients = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(6)]
for client in clients:
    client.pgconn.send_query(b"SELECT * FROM document ORDER BY " + sys.argv[2].encode())
    time.sleep(2)
for n, client in enumerate(clients, 1):
    link = client.pgconn
    while link.is_busy():
        if not select.select([link.socket], [], [], 30)[0]:
            sys.exit(f"client {n} got no byte and no error for 30 s")
        link.consume_input()
    result = link.get_result()
    if result.ntuples != 600 and result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) != b"53200":
        sys.exit(f"client {n} got {result.error_message}")
print("answered")
PY
grep -q loaded "$W/client.out" || fail "set-up: $(tail -1 "$W/client.out")"
all_running
grep -q answered "$W/client.out" || fail "$(tail -1 "$W/client.out")"
