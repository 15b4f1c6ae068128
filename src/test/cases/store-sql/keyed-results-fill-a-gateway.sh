# Clients ask, one after another, for 600 documents of 100 kB by their keys, and pause before they read. Right: the rows go at each client's pace,
# or a statement gets 53200, and the gateway runs on. Promises S5, S9, S10.
# Cause: the rows of up to 1,024 keys were sent at once, and counted as 1 MiB.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 150 "$PY" - "$GW" <<'PY' >"$W/client.out" 2>&1
import psycopg, select, sys, time
loader = psycopg.connect(sys.argv[1], autocommit=True)
loader.execute("CREATE TABLE document (id int PRIMARY KEY, title text, body text)")
for first in range(0, 600, 30):
    with loader.cursor().copy("COPY document FROM STDIN") as copy:
        copy.write("".join(f"{n}\tt{-n}\t{'x' * 100_000}\n" for n in range(first, first + 30)))
print("loaded", flush=True)
keys = ", ".join(map(str, range(600)))
clients = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(8)]
for client in clients:
    client.pgconn.send_query(f"SELECT * FROM document WHERE id IN ({keys})".encode())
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
