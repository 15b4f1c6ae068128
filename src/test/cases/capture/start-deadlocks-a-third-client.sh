# A migration holds table z. A start's schema dump closes a cycle through it, within one rest of the guard and just ahead of a client's deadlock check.
# Either that client is a third one and the dump had been waiting for z, or it is the migration and the dump had not locked any table yet.
# Right: the clients have no cycle among them, so all succeed, as they do with no start (the control). Promise: X7.
# Cause: lock-guard.sql ended only a reader that held a table, and only once the migration itself waited.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
setup -c 'CREATE TABLE a (n int); CREATE TABLE z (n int)'
CONTROL=1 recording
mkdir "$W/bin"
cat >"$W/bin/pg_dump" <<EOF
#!/bin/sh
touch "$W/dumping"
until [ -e "$W/go" ]; do sleep 0.05; done
exec $(command -v pg_dump) "\$@"
EOF
chmod +x "$W/bin/pg_dump"
cat "${CASES_LIB%/*}/_scene.py" - >"$W/scene.py" <<'PY'
import os, signal, subprocess
folder, early = sys.argv[2], sys.argv[3] == "unlocked"
migration, other, third, slow = connect(), connect(), connect(), connect()
migration.execute("BEGIN; LOCK z")
start = subprocess.Popen(["true"] if os.environ.get("CONTROL") else [os.environ["REPRISE"], "capture", "start", "c"], stdout=subprocess.DEVNULL)
def until(condition):
    deadline = time.time() + 100
    while start.poll() is None and time.time() < deadline and not condition():
        time.sleep(0.05)
until(lambda: os.path.exists(folder + "/dumping"))
# The dump reads this catalog before it locks any table.
slow.execute("BEGIN; LOCK pg_extension" if early else "BEGIN")
open(folder + "/go", "w").close()
until(lambda: value(f"""SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
  WHERE NOT granted AND query ^@ '{"SELECT x.tableoid" if early else "LOCK TABLE"}'"""))
# The dump's own check passes first.
time.sleep(1.5)
other.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
third.execute("BEGIN; SELECT pg_advisory_xact_lock(2)")
calls = [meanwhile(lambda: attempt(migration if early else third, "SELECT pg_advisory_xact_lock(1); ROLLBACK"))]
while not value("SELECT count(waitstart) FROM pg_locks WHERE locktype = 'advisory'"):
    time.sleep(0.01)
slow.execute("""SELECT pg_sleep_until(waitstart + '0.85 s') FROM pg_locks WHERE locktype = 'advisory' AND NOT granted;
  SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % guard %'""")
guards = [pid for pid, in slow.fetchall()]
# The guard may rest for 150 ms between two looks. This makes it do so now.
for pid in guards:
    _wait.halt(pid)
slow.execute("COMMIT")
if not early:
    calls.append(meanwhile(lambda: attempt(migration, "SELECT pg_advisory_xact_lock(2); ROLLBACK")))
calls.append(meanwhile(lambda: attempt(other, "SELECT pg_sleep(0.08); LOCK a; ROLLBACK")))
time.sleep(0.2)
for pid in guards:
    os.kill(pid, signal.SIGCONT)
results = {call() for call in calls}
for session in migration, third:
    session.execute("ROLLBACK")
results.add(f"capture start ended with {start.returncode}" if start.wait() else "ok")
print(*results - {"ok"} or {"ok"})
PY
for dump in ${DUMPS:-waiting unlocked}; do
  rm -f "$W/dumping" "$W/go"
  out=$(PATH=$W/bin:$PATH timeout 170 "$PY" "$W/scene.py" "$DIRECT" "$W" "$dump" 2>"$W/errors") || fail "set-up: $(tail -1 "$W/errors")"
  [ "$out" = ok ] || fail "with the dump $dump: $out $(tail -1 "$W/errors")"
  r capture abort c >/dev/null 2>&1
done
echo "no client failed"
