# A pooled session keeps 60 small prepared statements. Other sessions' open transactions fill the gateway's memory, and the session then reads one row.
# The read gets 53200. Right: a transaction under 16 KiB never gets 53200. Promise S11. With CONTROL=1 the session keeps 5.
# Cause: Portal.keep reserves each Bind from the session's Memory.Share, whose 16 KiB that are always granted are used up by its prepared statements.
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
answer = app.pgconn.exec_prepared(b"s1", [b"1"])
if answer.ntuples != 1:
    sys.exit("a read of one row got " + answer.error_message.decode())
PY
