# A migration holds table z and waits for table a, which a start's schema dump holds. The dump then asks for z, while the guard rests.
# The migration's deadlock check is due before the server's usual one. Right: the migration and the start both succeed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers '-c deadlock_timeout=1min'
setup -c 'CREATE TABLE a (n int); CREATE TABLE m (n int); CREATE TABLE z (n int)'
CONTROL=1 recording
cat "${CASES_LIB%/*}/_scene.py" - >"$W/scene.py" <<'PY'
import os, signal, subprocess
DUMP_WAITS = """SELECT count(*) FROM pg_locks h JOIN pg_locks w USING (pid) JOIN pg_stat_activity USING (pid) WHERE application_name LIKE 'reprise % dump'
  AND h.relation = 'a'::regclass AND h.granted AND w.relation = 'm'::regclass AND NOT w.granted"""
migration, third = connect(), connect()
third.execute("BEGIN; LOCK m")
start = subprocess.Popen([os.environ["REPRISE"], "capture", "start", "c", "--wait", "200"], stdout=subprocess.DEVNULL)
_wait.until(lambda: value(DUMP_WAITS))
guard = value("SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % guard %'")
_wait.halt(guard)
migration.execute("SET deadlock_timeout = '5s'")
migration.execute("BEGIN; LOCK z")
locking = meanwhile(lambda: attempt(migration, "LOCK a; ROLLBACK"))
_wait.waits(migration, "relation")
third.execute("COMMIT")
result = locking()
migration.execute("ROLLBACK")
os.kill(guard, signal.SIGCONT)
print(result, start.wait())
PY
out=$(timeout 300 "$PY" "$W/scene.py" "$DIRECT" 2>"$W/scene.log") || fail "set-up: $(tail -1 "$W/scene.log")"
[ "$out" = 'ok 0' ] || fail "the migration's result and the start's exit code: $out"
