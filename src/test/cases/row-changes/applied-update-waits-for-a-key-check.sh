# A table has an updated_at trigger. A transaction that is open at a cut updates a plain column of a user, and commits while another
# has an open order for that user. Nobody waits in production. In the slice the applied update waits, and the run is inconclusive.
# Right: consistent, as it is without the trigger (the control). Promises B2, L1 and L7.
# Cause: as in applied-update-locks-its-key.sh. The lock that it takes conflicts with that of the foreign key's check.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, updated_at timestamptz);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
CREATE TABLE marker ();
INSERT INTO users VALUES (1, 'a', 0);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
SQL
trigger setup -c 'CREATE TRIGGER touch BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION touch()'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
a.execute("BEGIN"); a.execute("UPDATE users SET n = 1 WHERE id = 1")
b.execute("TABLE marker")
b.execute("BEGIN"); b.execute("INSERT INTO orders VALUES (1, 1)"); b.execute("SELECT n FROM users WHERE id = 1")
a.execute("COMMIT")
b.execute("SELECT n FROM users WHERE id = 1"); b.execute("COMMIT")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
