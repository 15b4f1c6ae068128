# A job that bypasses the gateways sets a sequence back by 10. A load draws a value, a longer load draws 10, and the first then ends where it would have with no such step.
# The replay on the unchanged server gives `regressions`. Right: no mismatch. Promise: B3. CONTROL=1 leaves the sequence alone.
# Cause: proxy/Positions keeps 10 as a lower bound, and the other load has not ended yet, so nothing contradicts a run from 11 to 20.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE staging (id serial PRIMARY KEY, depot text, n int); INSERT INTO staging (depot, n) SELECT 'old', generate_series(1, 10)"
cluster
start
q "$GW" -c 'TRUNCATE staging'
trigger setup -c "SELECT setval('staging_id_seq', 1, false)"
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
