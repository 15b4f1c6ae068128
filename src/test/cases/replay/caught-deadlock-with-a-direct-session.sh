# A function catches a deadlock with a session that bypasses the gateways and rolls back. Then one does, behind dynamic SQL, with a recorded session.
# Right: the run reaches its end with no mismatch. Promises B2 and V1.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t VALUES (1, 0), (2, 0);
CREATE FUNCTION bump(k int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN UPDATE t SET n = n + 1 WHERE id = k; RETURN 'done'; EXCEPTION WHEN deadlock_detected THEN RETURN 'retry'; END $$;
CREATE FUNCTION run(command text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE command INTO result; END';
SQL
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
watcher, direct = (psycopg.connect(os.environ["DIRECT"], autocommit=True) for _ in range(2))
for other, last in (direct, "SELECT bump(1)"), (a, "SELECT run('SELECT bump(1)')"):
    other.execute("SET deadlock_timeout = '10min'")
    other.execute("BEGIN"); other.execute("SELECT bump(1)")
    b.execute("BEGIN"); b.execute("SELECT bump(2)")
    waiter = threading.Thread(target=other.execute, args=["SELECT bump(2)"])
    waiter.start()
    while not watcher.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount:
        time.sleep(0.05)
    assert b.execute(last).fetchone() == ("retry",)
    b.execute("ROLLBACK")
    waiter.join()
    other.execute("ROLLBACK")
PY
stop
no_false_alarm 2
