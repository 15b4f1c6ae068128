# A staging table had one batch of 10 rows. A client runs TRUNCATE … RESTART IDENTITY, and two sessions then load 10 rows each at the same time.
# The replay on the unchanged server gives `regressions`. Right: `consistent`. Promise: B3. CONTROL=1 truncates without RESTART IDENTITY.
# Cause: proxy/Positions takes the sequence's value from before the restart, 10, for a lower bound. The load that drew 10 values and ended at 20 then
# counts as one run, 11 to 20, though the other load drew some of those. setval and ALTER SEQUENCE … RESTART leave the bound standing too.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE staging (id serial PRIMARY KEY, depot text, n int); INSERT INTO staging (depot, n) SELECT 'old', generate_series(1, 10)"
cluster
start
q "$GW" -c "TRUNCATE staging $(trigger echo RESTART IDENTITY)"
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
