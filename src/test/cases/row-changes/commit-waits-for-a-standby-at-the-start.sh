# A write that bypasses the gateways is logged just before the slot's stream begins, and waits for a synchronous standby until after the first snapshot.
# It is then in neither the base nor the row changes. Right: a gap, or `consistent`.
# Promise: B3, X19, X20.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_broken-links.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB -c synchronous_standby_names=absent -c synchronous_commit=local'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
"$PY" - "$DIRECT" "${CONTROL:-}" <<'PY' || fail "set-up: the clients failed"
import os, psycopg, subprocess, sys, threading, time
first, second, late, watcher = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(4))
def begin(c):
    c.execute("BEGIN")
    return c.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
def until(rows, *arguments):
    while not watcher.execute("SELECT FROM " + rows, arguments).rowcount:
        assert start.poll() is None
        time.sleep(0.02)
AWAITED = "pg_locks WHERE NOT granted AND transactionid::text = %s"
# A new slot waits twice for the transactions that are running, and begins its stream after that.
xid = begin(first)
start = subprocess.Popen([os.environ["REPRISE"], "capture", "start", "c"], stdout=subprocess.DEVNULL)
until(AWAITED, xid)
xid = begin(second)
first.execute("COMMIT")
until(AWAITED, xid)
late.execute("SET synchronous_commit = " + ("local" if sys.argv[2] else "on"))
writer = threading.Thread(target=late.execute, args=["INSERT INTO t VALUES (1)"])
writer.start()
sys.argv[2] or until("pg_stat_activity WHERE wait_event = 'SyncRep'")
second.execute("COMMIT")
try:
    start.wait(12)
except subprocess.TimeoutExpired:
    pass
late.cancel()
writer.join()
assert start.wait() == 0
PY
q "$GW" -c 'SELECT count(*) FROM t' >/dev/null
gap_or_consistent
