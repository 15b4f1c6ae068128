# Under REPEATABLE READ, a FETCH from a FOR UPDATE cursor waits for another session's update, and gets 40001.
# A replay on an unchanged server closes the cursor before it fetches, gets 34000, and is inconclusive.
# Right: consistent. In the control the other session rolls back. Promises V1 and R2.
# Cause: a FETCH needs its cursor's rows, so Action.isSerializationHazard does not force its failure. Stamper.endTries then
# rolls back to the savepoint before the DECLARE, and only afterwards tries the FETCH.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)'
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
def fetch():
    try:
        a.execute("FETCH job")
    except psycopg.errors.SerializationFailure:
        pass
a.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
a.execute("DECLARE job CURSOR FOR SELECT * FROM t ORDER BY id FOR UPDATE")
fetch()
b.execute("BEGIN"); b.execute("UPDATE t SET n = 1 WHERE id = 2")
waiter = threading.Thread(target=fetch)
waiter.start()
while not direct.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount:
    time.sleep(0.05)
b.execute("ROLLBACK" if os.environ.get("CONTROL") else "COMMIT")
waiter.join()
a.execute("ROLLBACK")
PY
stop
expect consistent
