# A job that bypasses the gateways locks a user with FOR UPDATE and updates it. A client's older REPEATABLE READ transaction then adds an order
# for that user, and gets 40001 from the foreign key. In the whole replay the insert succeeds: regressions on an unchanged server.
# Right: no mismatch. In the control the job passes a gateway. Promises B3, X20 and R2.
# Cause: Strays applies the commit as a plain UPDATE, and Action.lostOneRow or Stamper.run leaves the failure in no doubt.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, updated_at timestamptz);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
INSERT INTO users VALUES (1, 'a', 0);
SQL
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
job = psycopg.connect(os.environ["DIRECT"], autocommit=True)
job = a if os.environ.get("CONTROL") else job
b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT n FROM users WHERE id = 1")
for sql in "BEGIN", "SELECT n FROM users WHERE id = 1 FOR UPDATE", "UPDATE users SET n = 1 WHERE id = 1", "COMMIT":
    job.execute(sql)
a.execute("SELECT n FROM users WHERE id = 1")
try:
    b.execute("INSERT INTO orders VALUES (1, 1)"); sys.exit(1)
except psycopg.errors.SerializationFailure:
    b.execute("ROLLBACK")
PY
stop
no_false_alarm 1
