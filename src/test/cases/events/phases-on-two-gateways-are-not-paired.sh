# A client prepares a transaction through one gateway, which stands still for a moment before it reads the answer. A resolver commits it through another gateway.
# Right: both phases passed gateways, so the capture is complete and replays as consistent.
# Takes: two-phase commit across two gateways, and a brief pause of one. The control has no pause.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo "max_prepared_transactions = 20" | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
GATEWAYS=2; servers "${WITH_ROWS:+$ROWS}"
setup -c 'CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE t (id int PRIMARY KEY, p int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)'
cluster; start
PID=$(node production-gateway-1 pid) SECOND=$(node production-gateway-2 url) sessions "$(node production-gateway-1 url)" <<'P' || fail "set-up: the clients"
import glob, os, signal
from _wait import until, waits
pid, pause = int(os.environ['PID']), not os.environ.get('CONTROL')
direct, resolver = (psycopg.connect(os.environ[it], autocommit=True) for it in ('DIRECT', 'SECOND'))
b.execute('BEGIN'); b.execute('SELECT * FROM parent WHERE id = 1 FOR UPDATE')
a.execute('BEGIN'); a.execute('INSERT INTO t VALUES (1, 1)')
b.execute('COMMIT')
# This lock only holds the PREPARE until the gateway stands still.
direct.execute('BEGIN'); direct.execute('LOCK parent IN EXCLUSIVE MODE')
first = threading.Thread(target=a.execute, args=["PREPARE TRANSACTION 'g'"]); first.start(); waits(a, 'Lock')
try:
    if pause:
        os.kill(pid, signal.SIGSTOP)
        until(lambda: all('State:\tT' in open(it).read() for it in glob.glob(f'/proc/{pid}/task/*/status')))
    direct.execute('ROLLBACK')
    if not pause: first.join()
    until(lambda: direct.execute("SELECT FROM pg_prepared_xacts WHERE prepared < now() - interval '0.1 s'").rowcount)
    resolver.execute("COMMIT PREPARED 'g'")
    resolver.execute('SELECT pg_sleep(0.1)')
finally: os.kill(pid, signal.SIGCONT)
first.join()
a.execute('SELECT * FROM t')
P
stop
any; [ "$got" = consistent ] && ! grep -q 'Applied as rows' "$W/run.json" || fail "a recorded commit counts as a bypassing write"
