# Under SERIALIZABLE, a function catches the serialization failure of its write and returns 'retry'. The replay runs it under
# REPEATABLE READ, where the write succeeds: regressions on an unchanged server.
# Right: no mismatch. In the control the other transaction rolls back, and nothing fails. Promises B3, V1 and R2.
# Cause: Action.isSerializationHazard covers only a 40001 that reached the client. Code that may have caught one is in no doubt.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE doctor (id int PRIMARY KEY, on_call boolean);
INSERT INTO doctor VALUES (1, true), (2, true);
CREATE FUNCTION go_home(who int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  UPDATE doctor SET on_call = false WHERE id = who;
  RETURN 'done';
EXCEPTION WHEN OTHERS THEN
  RETURN 'retry';
END $$;
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
for session in a, b:
    session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE"); session.execute("SELECT count(*) FROM doctor WHERE on_call")
a.execute("SELECT go_home(1)"); a.execute("ROLLBACK" if os.environ.get("CONTROL") else "COMMIT"); a.execute("SELECT 1")
b.execute("SELECT go_home(2)"); b.execute("ROLLBACK")
PY
stop
no_false_alarm 1
