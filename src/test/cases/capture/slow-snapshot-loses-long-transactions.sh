# A start has let a long transaction stay open, and its first pause then fails: the snapshot is slow, or a gateway stands still. The next try
# takes that transaction for an unrecorded one, and waits for it until --wait is over. Right: the start succeeds, and the capture is `consistent`.
# Promise: "a pause of any length" in guarantees.md. CONTROL=1 pauses nothing.
# Cause: source/Start abandoned the early recording with each failed pause.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_broken-links.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)'
GATEWAYS=2 cluster
export DIRECT GATEWAY SILENT
GATEWAY=$(node production-gateway-2 pid)
for SILENT in '' 1; do
  clients <<'PY'
import signal
from _wait import halt
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
oldest, batch, other = connect(), connect(), connect()
oldest.execute("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1")
log = folder + "/start.log"
start = subprocess.Popen([os.environ["REPRISE"], "capture", "start", "c", "--wait", "20"], stdout=open(log, "w"), stderr=subprocess.STDOUT)
def until(condition):
    while not condition() and start.poll() is None:
        time.sleep(0.05)
def is_held():
    asking = threading.Thread(target=other.execute, args=["SELECT 1"])
    asking.start()
    asking.join(0.4)
    return asking.is_alive()
def signal_all(processes, number):
    for process in [] if control else processes:
        os.kill(process, number)
until(lambda: "waiting" in open(log).read())
batch.execute("BEGIN; UPDATE t SET n = n + 10 WHERE id = 2")
readers = [pid for (pid,) in direct.execute("SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % reads %'")]
gateway = [int(os.environ["GATEWAY"])] if os.environ["SILENT"] else []
for reader in [] if control else readers:
    halt(reader)
oldest.execute("COMMIT")
until(is_held)
signal_all(gateway, signal.SIGSTOP)
time.sleep(1)
signal_all(readers, signal.SIGCONT)
until(lambda: "trying again" in open(log).read())
signal_all(gateway, signal.SIGCONT)
if start.wait():
    sys.exit(open(log).read())
other.execute("UPDATE t SET n = n + 100 WHERE id = 1")
batch.execute("COMMIT")
other.execute("SELECT sum(n) FROM t")
PY
  stop
  expect consistent
  r capture delete c >"$W/delete.log" 2>&1 || fail "set-up: $(tail -1 "$W/delete.log")"
done
