# A pooled session keeps 60 small prepared statements. Other sessions' open transactions fill the gateway's memory, and its driver then prepares ten more.
# That gets 53200. Right: a transaction under 16 KiB never does. Promise S11. With CONTROL=1 the session keeps 5.
# Cause: beyond a session's first 16 KiB, named statements had only the share that transactions fill.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 150 "$PY" - "$GW" <<'PY' || exit 1
import os, psycopg, sys
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
app = connect()
app.execute("CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1, 'a')")
for n in range(5 if os.environ.get("CONTROL") else 60):
    app.pgconn.prepare(b"s%d" % n, b"SELECT id, note, %d AS kind FROM orders WHERE id = $1" % n)
uploads, size = [], 1 << 20
while size > 4000:
    upload = connect()
    try:
        upload.execute("BEGIN")
        upload.execute("INSERT INTO orders VALUES (%s, %s)", (len(uploads) + 2, "x" * size))
        uploads.append(upload)
    except psycopg.errors.OutOfMemory:
        upload.close()
        size //= 2
for n in range(5):
    uploads.append(connect())
    uploads[-1].execute("BEGIN; INSERT INTO orders VALUES (%d, '%s')" % (-n, "x" * 2000))
app.execute("BEGIN")
for n in range(60, 70):
    answer = app.pgconn.prepare(b"s%d" % n, b"SELECT id, note, %d AS kind FROM orders WHERE id = $1" % n)
    if answer.error_message:
        sys.exit("a Parse got " + answer.error_message.decode())
answer = app.pgconn.exec_prepared(b"s69", [b"1"])
if answer.ntuples != 1:
    sys.exit("a read of one row got " + answer.error_message.decode())
PY
