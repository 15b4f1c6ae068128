# A staging table had one batch of 10 rows. A job that bypasses the gateways sets its sequence back, and two sessions then load 10 rows each at the same time.
# The replay on the unchanged server gives `regressions`. Right: `consistent`. Promise: B3. CONTROL=1 leaves the sequence alone.
# Cause: proxy/Positions kept 10 as a lower bound, so the load that ended at 20 counted as one run, although the other had ended within it.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE staging (id serial PRIMARY KEY, depot text, n int); INSERT INTO staging (depot, n) SELECT 'old', generate_series(1, 10)"
cluster
start
q "$GW" -c 'TRUNCATE staging'
trigger setup -c "SELECT setval('staging_id_seq', 1, false)"
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
from _wait import waits
def load(session, depot):
    session.execute("INSERT INTO staging (depot, n) SELECT %s, n FROM generate_series(1, 10) AS n WHERE pg_sleep(0.3 + 0 * n) IS NOT NULL", [depot])
first = threading.Thread(target=load, args=(a, "north"))
first.start()
waits(a, "PgSleep")
time.sleep(1)  # So that the first load ends within the second.
load(b, "south")
first.join()
a.execute("SELECT * FROM staging ORDER BY id")
PY
stop
expect consistent
