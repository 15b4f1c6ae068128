# Two transactions deadlock, and the loser's function catches that and returns 'retry'. Every replay on an unchanged server ends early,
# as inconclusive, on a lock wait.
# Right: the run reaches its end with no mismatch. In the control the function does not catch it. Promises B2 and V1.
# Cause: no lock was freed while the statement ran, so Stamper.end runs it where it began, in no doubt, while the other still holds the row.
. "$CASES_LIB"
servers
caught=deadlock_detected
[ -z "${CONTROL:-}" ] || caught=division_by_zero
setup <<SQL
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0), (2, 0);
CREATE FUNCTION bump(k int) RETURNS text LANGUAGE plpgsql AS \$\$
BEGIN
  UPDATE t SET n = n + 1 WHERE id = k;
  RETURN 'done';
EXCEPTION WHEN $caught THEN
  RETURN 'retry';
END \$\$;
SQL
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
a.execute("SET deadlock_timeout = '10min'")
a.execute("BEGIN"); a.execute("SELECT bump(1)")
b.execute("BEGIN"); b.execute("SELECT bump(2)")
waiter = threading.Thread(target=a.execute, args=["SELECT bump(2)"])
waiter.start()
while not direct.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount:
    time.sleep(0.05)
try:
    b.execute("SELECT bump(1)")
except psycopg.errors.DeadlockDetected:
    pass
b.execute("ROLLBACK")
waiter.join()
a.execute("COMMIT")
PY
stop
no_false_alarm 1
