# A transaction locks an order with FOR UPDATE and updates it. A REPEATABLE READ one then adds a line to that order, and gets 40001 from the foreign key.
# With a cut inside the first transaction, the insert succeeds: regressions on an unchanged server. The whole replay (the control) is consistent.
# Right: no mismatch. Promise: L1, L7, B3.
# Cause: SliceSession.apply makes the commit from its row changes, as a plain UPDATE. After FOR UPDATE, PostgreSQL marks an update as one of the key,
# which is what fails the foreign key's FOR KEY SHARE. Row changes do not have that, and CutSurvey keeps no cut away.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 0); CREATE TABLE line (o int REFERENCES orders); CREATE TABLE marker ()'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
a.execute("BEGIN"); a.execute("SELECT * FROM orders WHERE id = 1 FOR UPDATE"); a.execute("UPDATE orders SET n = 1 WHERE id = 1")
b.execute("TABLE marker")
b.execute("BEGIN ISOLATION LEVEL REPEATABLE READ"); b.execute("SELECT * FROM orders WHERE id = 1")
a.execute("COMMIT")
try:
    b.execute("INSERT INTO line VALUES (1)"); sys.exit(1)
except psycopg.errors.SerializationFailure:
    b.execute("ROLLBACK")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from="--from $cut"
[ -z "${CONTROL:-}" ] || from=
expect consistent $from
