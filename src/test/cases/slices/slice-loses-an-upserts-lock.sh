# An upsert assigns a unique column its old value, so the server locks the row as FOR UPDATE does. A REPEATABLE READ transaction then adds
# an order for that user, and gets 40001. With a cut inside the upsert's transaction, the insert succeeds: regressions on an unchanged server.
# Right: consistent, as the whole replay is (the control). Promises L1, L7 and B3.
# Cause: Residue.locksRows knows only locking queries, so CutSurvey keeps no cut away. An UPDATE under a BEFORE trigger locks in the same way.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, n int, updated_at timestamptz);
CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);
CREATE TABLE marker ();
INSERT INTO users VALUES (1, 'a', 0);
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
a.execute("BEGIN"); a.execute("INSERT INTO users VALUES (1, 'a', 1) ON CONFLICT (id) DO UPDATE SET email = excluded.email, n = excluded.n")
b.execute("TABLE marker")
b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT n FROM users WHERE id = 1")
a.execute("COMMIT")
try:
    b.execute("INSERT INTO orders VALUES (1, 1)"); sys.exit(1)
except psycopg.errors.SerializationFailure:
    b.execute("ROLLBACK")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
