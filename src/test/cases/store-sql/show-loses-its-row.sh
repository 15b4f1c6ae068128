# Other sessions' open transactions fill the gateway's memory. One query reads a row of 8 MB and one of 16 KiB, and ends in SHOW. That succeeded with no row.
# Right: SHOW gives its row, or the query gets 53200. Promises S8, S10. With CONTROL=1 nobody else holds memory.
# Cause: Portal.row left out a row that had no room, and interrupted the statement under way. SHOW is no such statement, so nothing failed.
. "$CASES_LIB"
store
heap 256 production-gateway
timeout 90 "$PY" - "$GW" <<'PY' || exit 1
import os, psycopg, sys, time
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
app = connect()
app.execute("CREATE TABLE document (id int PRIMARY KEY, body text); CREATE TABLE upload (id int PRIMARY KEY, body text)")
app.execute("INSERT INTO document VALUES (1, %s), (2, %s)", ("x" * 8_000_000, "x" * 16_375))
app.close()
uploads, size = [], 1 << 20
def upload(size):
    client = connect()
    client.execute("BEGIN")
    client.execute("INSERT INTO upload VALUES (%s, %s)", (len(uploads), "x" * size))
    uploads.append(client)
if not os.environ.get("CONTROL"):
    while size > 4000:
        try:
            upload(size)
        except psycopg.errors.OutOfMemory:
            size //= 2
    for _ in range(20):
        upload(1000)
reader, watcher = connect(), connect()
reader.pgconn.send_query(b"SELECT body FROM document WHERE id = 1; SELECT body FROM document WHERE id = 2; SHOW timezone; INSERT INTO upload VALUES (-1)")
# It reads nothing until its query has ended. One that fails leaves no sign.
for _ in range(100):
    if watcher.execute("SELECT id FROM upload WHERE id = -1").fetchone():
        break
    time.sleep(0.1)
while (answer := reader.pgconn.get_result()) is not None:
    assert answer.error_field(ord("C")) in (None, b"53200"), answer.error_message
    if answer.command_status == b"SHOW" and answer.ntuples != 1:
        sys.exit("SHOW succeeded with no row")
PY
