# A job that bypasses the gateways saves all columns of a user, whose table has an updated_at trigger. An older REPEATABLE READ transaction's foreign key
# then gets 40001, once in a function that catches it and once at SET CONSTRAINTS. Both succeed in the replay: regressions on an unchanged server.
# Right: no mismatch. In the control the job assigns no unique column. Promises B3, X20 and R2.
# Cause: reprise.unchanged_keys leaves the unique column out of the applied update, so that locks no key. SerializationFailures doubts only
# a 40001 that reached the client, of a statement that itself shares rows.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, updated_at timestamptz);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
CREATE TABLE gifts (id int PRIMARY KEY, buyer int REFERENCES users DEFERRABLE INITIALLY DEFERRED);
INSERT INTO users VALUES (1, 'a', 0);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION buy() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO orders VALUES (1, 1);
  RETURN 'done';
EXCEPTION WHEN OTHERS THEN
  RETURN 'retry';
END $$;
SQL
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
job, control = psycopg.connect(os.environ["DIRECT"], autocommit=True), os.environ.get("CONTROL")
def overtake():
    b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT n FROM users WHERE id = 1")
    job.execute("UPDATE users SET n = n + 1" + ("" if control else ", email = 'a'") + " WHERE id = 1")
    a.execute("SELECT n FROM users WHERE id = 1")
overtake()
assert b.execute("SELECT buy()").fetchone() == ("done" if control else "retry",)
b.execute("ROLLBACK")
overtake()
b.execute("INSERT INTO gifts VALUES (1, 1)")
try:
    b.execute("SET CONSTRAINTS ALL IMMEDIATE")
    assert control
except psycopg.errors.SerializationFailure:
    pass
b.execute("ROLLBACK")
PY
stop
no_false_alarm 2
