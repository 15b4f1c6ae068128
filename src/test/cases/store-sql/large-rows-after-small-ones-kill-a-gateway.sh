# A table has small notes and a few documents of 300 kB. After many reads of notes, 60 clients each read 40 of the documents at the same moment, at full speed.
# The gateway runs out of heap and exits, which cuts off every client. Right: the reads wait for their share of the heap, or get 53200. Promises S9, S10.
# With CONTROL=1 no notes are read first.
# Cause: ReadQueue admits a read by the size of the table's recent rows, and Backlog.spares lets any number through that it takes for under 32 KiB.
# Nothing counts the bytes that then arrive, but for a quarter of the heap for each list of keys.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 150 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 600)" <<'PY' >"$W/client.out" 2>&1
import psycopg, select, sys, threading
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True)
app = connect()
app.execute("CREATE TABLE note (id int PRIMARY KEY, body text)")
for n in range(41):
    app.execute("INSERT INTO note VALUES (%s, %s)", (-n, "x" * (300_000 if n else 50)))
for _ in range(int(sys.argv[2])):
    app.execute("SELECT * FROM note WHERE id = 0")
print("loaded", flush=True)
answers, clients = [], [connect() for _ in range(60)]
def read(client):
    link = client.pgconn
    while link.is_busy():
        select.select([link.socket], [], [])
        link.consume_input()
    answers.append(link.get_result().ntuples)
for client in clients:
    client.pgconn.send_query(b"SELECT * FROM note WHERE id IN (%s)" % b", ".join(b"%d" % -n for n in range(1, 41)))
threads = [threading.Thread(target=read, args=(client,)) for client in clients]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
print(len(answers), "answered")
PY
grep -q loaded "$W/client.out" || fail "set-up: $(tail -1 "$W/client.out")"
all_running
grep -q '60 answered' "$W/client.out" || fail "not every client got an answer: $(tail -1 "$W/client.out")"
