# Class: PROMISE
# Right: capture start succeeds while no session has a transaction open (PP5).
# Takes: plain use of a driver that closes a statement with Close and Flush, and then leaves the session idle.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE orders (id int)'; cluster
"$PY" - "$GW" "${CONTROL:-}" <<'PY'
import os, psycopg2, subprocess, sys
from _wire import SYNC, Wire, bind, execute, message, parse
client = Wire(psycopg2.connect(sys.argv[1]))
client.say(parse("find", "TABLE orders"), bind("", "find"), execute(""), SYNC)
close = message(b"C", b"Sfind\0")
if sys.argv[2]:
    client.say(close, SYNC)
else:
    client.socket.sendall(close + message(b"H", b""))
    client.replies.read(5)
server = psycopg2.connect(os.environ["DIRECT"])
server.autocommit = True
watch = server.cursor()
watch.execute("SELECT state, xact_start FROM pg_stat_activity WHERE pid = %s", [client.session.get_backend_pid()])
if watch.fetchone() != ("idle", None):
    sys.exit("set-up: the session has a transaction")
start = subprocess.run([os.environ["REPRISE"], "capture", "start", "c", "--wait", "5"], capture_output=True, text=True)
sys.exit(start.returncode and f"the server shows the session as idle, and the start fails: {start.stderr.splitlines()[-1]}")
PY
