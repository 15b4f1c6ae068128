# Before the start, a session sent a PREPARE at the head of a script that is larger than the gateway could read. The server keeps all of it.
# Right: the start costs no session, and the statement's runs are in doubt.
. "$CASES_LIB"
servers; cluster; heap 128 production-gateway
sessions "$GW" <<'PY' || exit 1
import os, subprocess
a.execute("PREPARE one AS SELECT 1; SELECT length('" + "x" * 70_000_000 + "')")
subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True)
assert a.execute("EXECUTE one").fetchone() == b.execute("SELECT 1").fetchone() == (1,)
PY
stop
expect 'consistent|inconclusive'
