# A transaction restarts a sequence, draws 10 values and fails, which sets the sequence back. Then two loads draw as in direct-setval-beside-a-longer-load.
# Right: no mismatch. Promise: B3. CONTROL=1 truncates without RESTART IDENTITY.
# Cause: the gateway dropped its bounds at the restart, and not at its undoing.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE staging (id serial PRIMARY KEY, depot text, n int)"
cluster
start
q "$GW" -c BEGIN -c "TRUNCATE staging $(trigger echo RESTART IDENTITY)" -c "INSERT INTO staging (depot, n) SELECT 'trial', generate_series(1, 10)" -c 'SELECT 1 / 0' -c ROLLBACK 2>/dev/null
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
from _wait import waits
def load(session, depot, rows, waits_at, seconds):
    session.execute("INSERT INTO staging (depot, n) SELECT %s, n FROM generate_series(1, %s) AS n WHERE pg_sleep(CASE n WHEN %s THEN %s ELSE 0 END) IS NOT NULL", [depot, rows, waits_at, seconds])
first = threading.Thread(target=load, args=(a, "north", 10, 2, 4))
first.start()
waits(a, "PgSleep")
time.sleep(2)  # So that the first load ends within the second.
load(b, "south", 11, 11, 4)
first.join()
a.execute("SELECT * FROM staging ORDER BY id")
PY
stop
no_false_alarm 0
