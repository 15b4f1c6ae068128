# Cursors over a function that writes run at a commit, in a MOVE, or in a FETCH that comes as extended messages. Right: each write is replayed once.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE orders AS SELECT id FROM generate_series(1, 20) id;
CREATE TABLE exported (order_id int);
CREATE FUNCTION export(int) RETURNS int LANGUAGE sql AS 'INSERT INTO exported VALUES ($1) RETURNING order_id';
CREATE VIEW exports AS SELECT export(id) FROM orders ORDER BY id;
SQL
cluster; start
"$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import psycopg2, sys
from _wire import *
wire = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
for messages in (simple("DECLARE held CURSOR WITH HOLD FOR TABLE exports"), simple("CLOSE held"),
                 simple("BEGIN; DECLARE c CURSOR FOR TABLE exports; MOVE ALL c; COMMIT"),
                 ran("BEGIN") + ran("DECLARE c CURSOR FOR TABLE exports") + ran("FETCH ALL c") + ran("COMMIT") + SYNC):
    assert "E:" not in wire.say(messages)
PY
stop
expect 'consistent|inconclusive'
rows=$(q "$TGW" -c 'SELECT count(*) FROM exported')
[ "$rows" = 60 ] || fail "production has 60 exported rows, and the replay wrote $rows"
