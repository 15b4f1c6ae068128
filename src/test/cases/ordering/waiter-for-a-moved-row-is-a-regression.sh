# Under READ COMMITTED, an UPDATE by key waits for a transaction that moves its row to another partition, and so gets 40001.
# The replay runs it after that commit, where it updates no row: regressions on an unchanged server.
# Right: no mismatch. In the control the row stays in its partition. Promises B3, V1 and R2.
# Cause: Action.lostOneRow takes any 40001 on one row for a lost snapshot, so Stamper.endTries gives it no doubt.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE job (id int, state int, n int, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
CREATE TABLE job_open PARTITION OF job FOR VALUES IN (0);
CREATE TABLE job_done PARTITION OF job FOR VALUES IN (1);
INSERT INTO job VALUES (1, 0, 0);
SQL
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
def wait():
    try:
        b.execute("UPDATE job SET n = n + 1 WHERE id = 1 AND state = 0")
    except psycopg.errors.SerializationFailure:
        pass
a.execute("BEGIN")
a.execute("UPDATE job SET state = %s WHERE id = 1 AND state = 0", [0 if os.environ.get("CONTROL") else 1])
waiter = threading.Thread(target=wait)
waiter.start()
while not direct.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount:
    time.sleep(0.05)
a.execute("COMMIT")
waiter.join()
PY
stop
no_false_alarm 1
