# Other sessions' open transactions fill the gateway's memory. A session that has written nothing reads one row of 3 MB, as fast as it comes, and gets 53200.
# Right: it gets its row, as in release fc28437. A transaction under 16 KiB never gets 53200. Promise S11. With CONTROL=1 nobody else holds memory.
# Cause: what a row had beyond 2 MiB counted as its session's memory as soon as it was queued.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 150 "$PY" - "$GW" <<'PY' || exit 1
import os, psycopg, sys
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
app = connect()
app.execute("CREATE TABLE document (id int PRIMARY KEY, body text); CREATE TABLE upload (id int PRIMARY KEY, body text)")
app.execute("INSERT INTO document VALUES (1, %s)", ("x" * 3_000_000,))
app.close()
uploads, size = [], 1 << 20
while size > 50_000 and not os.environ.get("CONTROL"):
    upload = connect()
    try:
        upload.execute("BEGIN")
        upload.execute("INSERT INTO upload VALUES (%s, %s)", (len(uploads), "x" * size))
        uploads.append(upload)
    except psycopg.errors.OutOfMemory:
        upload.close()
        size //= 2
try:
    assert len(connect().execute("SELECT body FROM document WHERE id = 1").fetchone()[0]) == 3_000_000
except psycopg.errors.OutOfMemory as error:
    sys.exit(f"a read of one row got {error}")
PY
