# A report leaves large results unread on 100 connections. Another client then reads five orders of 200 bytes by a range of their keys.
# It waits for over 15 s and gets 53200. Right: a transaction under 16 KiB never gets 53200. Promise S11. With CONTROL=1 the report uses 20 connections.
# Cause: TableView.page counts any range as 3 x 64 rows, so Backlog.spares takes this read for one of over 32 KiB, and ReadQueue.drain fails it.
. "$CASES_LIB"
store
heap 512 production-gateway
timeout 150 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 20 || echo 100)" <<'PY'
import os, psycopg, sys, time
app = psycopg.connect(sys.argv[1], autocommit=True)
app.execute("CREATE TABLE parcel (id int PRIMARY KEY, label text); CREATE TABLE orders (id int PRIMARY KEY, note text)")
for n in range(5):
    app.execute("INSERT INTO orders VALUES (%s, %s)", (n, "x" * 200))
with app.cursor().copy("COPY parcel FROM STDIN") as copy:
    copy.write("".join(f"{n}\t{os.urandom(250).hex()}\n" for n in range(24_000)))
report = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(int(sys.argv[2]))]
for session in report:
    session.pgconn.send_query(b"SELECT * FROM parcel")
end = time.monotonic() + 40
while time.monotonic() < end:
    began = time.monotonic()
    try:
        app.execute("SELECT * FROM orders WHERE id BETWEEN 0 AND 4")
    except psycopg.errors.OutOfMemory as error:
        sys.exit(f"after {time.monotonic() - began:.0f} s, a read of five rows got 53200: {error}")
    time.sleep(1)
PY
