# A transaction locks a user FOR UPDATE before the cut, updates it, and commits after the cut. An older REPEATABLE READ snapshot's foreign key
# then gets 40001, in a function that catches it. A slice that applies that commit as row changes locks no key.
# Right: consistent, as the whole replay is (the control). Promises B3 and L1.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, n int);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
CREATE TABLE marker ();
INSERT INTO users VALUES (1, 0);
CREATE FUNCTION buy() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO orders VALUES (1, 1);
  RETURN 'done';
EXCEPTION WHEN serialization_failure THEN
  RETURN 'retry';
END $$;
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
b.execute("TABLE orders")
a.execute("BEGIN"); a.execute("SELECT n FROM users WHERE id = 1 FOR UPDATE"); a.execute("UPDATE users SET n = 1 WHERE id = 1")
b.execute("INSERT INTO users VALUES (2, 0)")
b.execute("TABLE marker")
b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT n FROM users WHERE id = 1")
a.execute("COMMIT")
assert b.execute("SELECT buy()").fetchone() == ("retry",)
b.execute("COMMIT")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
