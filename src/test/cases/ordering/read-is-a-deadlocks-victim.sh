# A start or a stop holds one partition and waits for another, and a migration locks them in the other order. The guard that ends such
# reads is late, as on a busy server, so the server finds the cycle and fails the read.
# Right: the command reads again and succeeds, as it does when the guard acts first (the control).
# Cause: SnapshotReader repeated a read only if the guard had ended it.
. "$CASES_LIB"
servers '-c deadlock_timeout=8s'
setup -c 'CREATE TABLE parted (id int) PARTITION BY LIST (id);
  CREATE TABLE early PARTITION OF parted FOR VALUES IN (1); CREATE TABLE late PARTITION OF parted FOR VALUES IN (2); INSERT INTO parted VALUES (1), (2)'
cluster
for verb in start stop; do
  VERB=$verb sessions "$DIRECT" >"$W/out" 2>&1 <<'PY' || fail "capture $verb: $(tail -3 "$W/out" | tr '\n' ' ')"
import os, signal, subprocess
from _wait import halt
HALTED = """SELECT 1 FROM pg_locks held JOIN pg_locks wanted USING (pid) WHERE held.relation = 'early'::regclass AND held.granted AND NOT wanted.granted"""
GUARD = "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % guard %'"
def pause_guard():
    pid = b.execute(GUARD).fetchone()[0]
    halt(pid)
    return pid
b.execute(GUARD)
a.execute("SET deadlock_timeout = '5min'; BEGIN; LOCK late")
command = subprocess.Popen([os.environ["REPRISE"], "capture", os.environ["VERB"], "c"])
while not b.execute(HALTED).fetchone():
    assert command.poll() is None, "set-up: the command did not wait"
    time.sleep(0.02)
guard = None if os.environ.get("CONTROL") else pause_guard()
a.execute("LOCK early; ROLLBACK")
if guard:
    time.sleep(1)
    os.kill(guard, signal.SIGCONT)
sys.exit(command.wait())
PY
  q "$GW" -c 'TABLE parted' >/dev/null
done
[ -n "${CONTROL:-}" ] || grep -q 'deadlock detected' "$W/production.log" || fail "set-up: the server found no cycle"
expect consistent
