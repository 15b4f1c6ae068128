# 50 clients at once get an error that quotes a value of 12 MB. The gateway has 512 MiB.
# With CONTROL=1 the same value comes as a row, and all is well. They do so before a capture, and in one.
# Right: all get their errors.
. "$CASES_LIB"
servers '-c log_min_messages=panic'
cluster; heap 512 production-gateway
ask() {
"$PY" - "$GW" <<'PY' || { grep -rh OutOfMemoryError "$W/cluster" | head -1; exit 1; }
import collections, os, psycopg, sys, threading
from concurrent.futures import ThreadPoolExecutor
sessions = [psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable") for _ in range(50)]
together = threading.Barrier(50)
def ask(session):
    together.wait()
    for _ in range(3):
        try:
            session.execute("SELECT repeat('x', 12000000)" + ("" if os.environ.get("CONTROL") else "::int"))
        except psycopg.errors.InvalidTextRepresentation as error:
            if error.diag.message_primary.count("x") < 12000000:
                return "cut"
        except psycopg.OperationalError:
            return "lost"
    return "ok"
got = collections.Counter(ThreadPoolExecutor(50).map(ask, sessions))
print(dict(got))
sys.exit(got["ok"] != 50)
PY
}
ask; start; ask
all_running
