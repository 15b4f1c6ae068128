# During a capture, clients upload a document of 8 MB each, ONE AT A TIME, as a parameter in a transaction that they commit later.
# The gateway has 512 MiB. With CONTROL=1 each commits at once, and all is well.
# Right: all get their answers, and the capture has no gap.
. "$CASES_LIB"
servers '-c max_connections=200'
setup -c 'CREATE TABLE document (body bytea)'
cluster; heap "${HEAP:-512}" production-gateway; start
"$PY" - "$GW" "${MB:-8}" <<'PY' || { grep -rh OutOfMemoryError "$W/cluster" | head -1; exit 1; }
import os, psycopg, sys
document = b"x" * (int(sys.argv[2]) * 1_000_000)
sessions = [psycopg.connect(sys.argv[1], sslmode="disable") for _ in range(100)]
for done, session in enumerate(sessions):
    try:
        session.execute("INSERT INTO document VALUES (%b)", [document])
    except psycopg.OperationalError:
        sys.exit(f"the connection was lost after {done} uploads")
    if os.environ.get("CONTROL"):
        session.commit()
for session in sessions:
    session.commit()
PY
all_running
stop
