# A table has five notes of 200 bytes and one of 40 kB. A report leaves large results of another table unread on 100 connections. A client then reads one
# small note by its key. It waits, and gets 53200. Right: a transaction under 16 KiB never gets 53200. Promise S11. With CONTROL=1 all notes are small.
# Cause: ReadQueue.RowSize expects every row to be as large as the largest lately seen, so even a piece of one row is over 32 KiB, and Backlog.spares lets it wait.
. "$CASES_LIB"
store
heap 512 production-gateway
timeout 150 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 200 || echo 40000)" <<'PY'
import os, psycopg, sys, time
app = psycopg.connect(sys.argv[1], autocommit=True)
app.execute("CREATE TABLE parcel (id int PRIMARY KEY, label text); CREATE TABLE orders (id int PRIMARY KEY, note text)")
for n, size in enumerate([200] * 5 + [int(sys.argv[2])]):
    app.execute("INSERT INTO orders VALUES (%s, %s)", (n, "x" * size))
with app.cursor().copy("COPY parcel FROM STDIN") as copy:
    copy.write("".join(f"{n}\t{os.urandom(250).hex()}\n" for n in range(24_000)))
report = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(100)]
for session in report:
    session.pgconn.send_query(b"SELECT * FROM parcel")
time.sleep(10)
for _ in range(10):
    began = time.monotonic()
    try:
        app.execute("SELECT * FROM orders WHERE id = 1")
    except psycopg.errors.OutOfMemory as error:
        sys.exit(f"after {time.monotonic() - began:.0f} s, a read of one row of 200 bytes got 53200: {error}")
    time.sleep(1)
PY
