# A migration holds table z and waits for another client. A start's schema dump holds table a and waits for table m, which a third client holds.
# Just before the migration's deadlock check, m is freed, so the dump waits for z, and the other client alters a. The server fails the migration with 40P01.
# Right: the clients have no cycle among them, so all succeed, as they do with no start (the control). Promise: X7.
# Cause: lock-guard.sql ended the dump only once it waited for the migration itself.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
setup -c 'CREATE TABLE a (n int); CREATE TABLE m (n int); CREATE TABLE z (n int)'
CONTROL=1 recording
cat "${CASES_LIB%/*}/_scene.py" - >"$W/scene.py" <<'PY'
import os, signal, subprocess
HOLDS_AND_WAITS = """SELECT count(*) FROM pg_locks h JOIN pg_locks w USING (pid) JOIN pg_stat_activity USING (pid) WHERE application_name LIKE 'reprise %'
  AND h.relation = 'a'::regclass AND h.granted AND w.relation = 'm'::regclass AND NOT w.granted"""
migration, other, third, results = connect(), connect(), connect(), set()
migration.execute("BEGIN; LOCK z")
third.execute("BEGIN; LOCK m")
start = subprocess.Popen(["true"] if os.environ.get("CONTROL") else [os.environ["REPRISE"], "capture", "start", "c"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
UNTIL = "SELECT pg_sleep_until(waitstart + '%s s') FROM pg_locks WHERE locktype = 'advisory' AND NOT granted; "
until = time.time() + 100
while start.poll() is None and time.time() < until and not value(HOLDS_AND_WAITS):
    time.sleep(0.05)
other.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
waiting = meanwhile(lambda: attempt(migration, "SELECT pg_advisory_xact_lock(1)"))
while not value("SELECT count(waitstart) FROM pg_locks WHERE locktype = 'advisory'"):
    time.sleep(0.01)
third.execute(UNTIL % 0.85 + "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % guard %'")
guards = [pid for pid, in third.fetchall()]
# The guard may rest for 150 ms between two looks. This makes it do so now.
for pid in guards:
    _wait.halt(pid)
third.execute("COMMIT")
locking = meanwhile(lambda: attempt(other, "LOCK a; ROLLBACK"))
time.sleep(0.15)
for pid in guards:
    os.kill(pid, signal.SIGCONT)
results |= {waiting(), locking()}
migration.execute("ROLLBACK")
start.wait()
print(*results - {"ok"} or {"ok"})
PY
out=$(timeout 250 "$PY" "$W/scene.py" "$DIRECT" 2>&1) || fail "set-up: $(tail -1 <<<"$out")"
[ "$out" = ok ] || fail "beside a start, a client got: $out"
echo "no client failed"
