# A load runs TRUNCATE … RESTART IDENTITY, inserts 10 rows and rolls back, which sets the sequence back. Two sessions then load 10 rows each at the same time.
# The replay on the unchanged server gives `regressions`. Right: `consistent`. Promise: B3. CONTROL=1 truncates without RESTART IDENTITY.
# Cause: proxy/Execution.forgetPositions drops the bounds at the statement that restarts a sequence, and not at the rollback that undoes it.
# The value 10 stays as a lower bound, so the load that drew 10 values and ended at 20 counts as one run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE staging (id serial PRIMARY KEY, depot text, n int)'
clients <<'PY'
def load(depot, pause): return f"INSERT INTO staging (depot, n) SELECT '{depot}', n FROM generate_series(1, 10) AS n WHERE pg_sleep({pause} + 0 * n) IS NOT NULL"
start()
run(a, 'BEGIN', 'TRUNCATE staging' + ' RESTART IDENTITY' * TRIGGER, load('trial', 0), 'ROLLBACK')
first = behind(a, load('north', 0.3))
run(b, load('south', 0.3))
first.join()
run(a, 'SELECT * FROM staging ORDER BY id')
PY
no_false_alarm 0
