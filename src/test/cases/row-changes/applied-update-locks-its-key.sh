# A table has an updated_at trigger. A job that bypasses the gateways updates a plain column of a user. A client's older REPEATABLE READ
# transaction then adds an order for that user, which succeeds. In the replay it gets 40001: regressions on an unchanged server.
# Right: consistent, as it is without the trigger (the control). Promises B3, X20 and R2.
# Cause: reprise.set_columns in rows.sql assigns every column, the key too. On a table with a BEFORE UPDATE trigger, even one that
# does not fire, the server then locks the row as FOR UPDATE does, and the update counts as one of the key.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, updated_at timestamptz);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
INSERT INTO users VALUES (1, 'a', 0);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
SQL
trigger setup -c 'CREATE TRIGGER touch BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION touch()'
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
job = psycopg.connect(os.environ["DIRECT"], autocommit=True)
b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT n FROM users WHERE id = 1")
job.execute("UPDATE users SET n = 1 WHERE id = 1")
a.execute("SELECT n FROM users WHERE id = 1")
b.execute("INSERT INTO orders VALUES (1, 1)"); b.execute("COMMIT")
PY
stop
expect consistent
