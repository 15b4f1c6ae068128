# During a capture, 150 clients each run a COPY FROM STDIN of 2.4 MB at the same time, through a gateway with 512 MiB.
# Right: all get their answers, at worst with a gap.
# Cores: 4
. "$CASES_LIB"
servers "-c max_connections=$((${COPIES:=150} + 50))"
setup -c 'CREATE TABLE t (a text)'
cluster; heap "${HEAP:-512}" production-gateway; trigger start
ulimit -n 8192
"$PY" - "$GW" "$COPIES" <<'PY' || { grep -rh OutOfMemoryError "$W/cluster" | head -1; exit 1; }
import collections, psycopg, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
n = int(sys.argv[2])
sessions = [psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable") for _ in range(n)]
together = threading.Barrier(n)
def load(session):
    try:
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            together.wait(100)
            for _ in range(40):
                copy.write(("y" * 2999 + "\n") * 20)
                together.wait(100)
                time.sleep(0.05)
        return "ok"
    except Exception as error:
        together.abort()
        return type(error).__name__
got = collections.Counter(ThreadPoolExecutor(n).map(load, sessions))
print(dict(got))
sys.exit(got["ok"] != n)
PY
all_running
[ -n "${CONTROL:-}" ] || { r capture stop c >"$W/stop.log" 2>&1; whole_or_refused "$COPIES"; }
