# A `restore` stands still before it has named its database, and loses its reservation. Another `restore` finishes, and its database is
# changed by hand. The first wakes, replaces that one and exits 0. `replay --no-restore` then tests no change, and gives `consistent`.
# Right: the woken one fails, as it does if it stood still a moment later, and the replay finds the change. Promises B2 and R6.
# Cause: Restored.markComplete compares the times in the names, which Restored.newName takes after the pause. The reservation is not checked.
. "$CASES_LIB"
servers
fee() { echo "CREATE OR REPLACE FUNCTION fee(n int) RETURNS int LANGUAGE sql AS 'SELECT n + $1'"; }
setup -c "$(fee 1)"
capture -c 'SELECT fee(1)'
before_finish() { kill -CONT "$first"; }
"$REPRISE" restore c >"$W/first.log" 2>&1 &
first=$!
if [ -z "${CONTROL:-}" ]; then
  sessions "$SERVER" <<PY || fail "set-up: the restore did not connect"
import os, signal
end = time.time() + 60
while not a.execute("SELECT FROM pg_stat_activity WHERE application_name LIKE 'reprise%'").rowcount: assert time.time() < end
os.kill($first, signal.SIGSTOP)
PY
else
  wait "$first"
fi
change -c "$(fee 1000)"
kill -CONT "$first" 2>/dev/null && wait "$first"
expect regressions
