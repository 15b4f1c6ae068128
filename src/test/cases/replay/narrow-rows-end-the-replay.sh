# After 20,000 reads a job deletes 600,000 narrow rows, 2,000 at a time. After each batch it reads a counter, which a clerk then raises. No two overlap.
# The test store has production's heap. At `--speed max` the run ends as `inconclusive` with "snapshot too old". Right: `consistent`. Promises R2, B2.
# With CONTROL=1 the job raises the counters itself.
# Cause: Stretches counts the 10 bytes that a deletion takes in the row changes, and Conflicts keeps 88 for it. Two stretches then pass the ledger's limit.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 300
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'CREATE TABLE jobs (id int PRIMARY KEY, runs int)' \
  -c "INSERT INTO jobs VALUES $(seq -f '(%.0f, 0)' -s , 0 299)" || fail "set-up: no tables"
for n in $(seq 0 11); do seq $((n * 50000)) $((n * 50000 + 49999)) | q "$GW" -c 'COPY t FROM STDIN' || fail "set-up: no rows"; done
start
"$PY" - "$GW" "${CONTROL:-}" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
job = psycopg.connect(sys.argv[1], autocommit=True)
for _ in range(20_000):
    job.execute("SELECT id FROM t WHERE id = 1")
for n in range(300):
    job.execute("DELETE FROM t WHERE id BETWEEN %s AND %s", (n * 2000, n * 2000 + 1999))
    job.execute("SELECT runs FROM jobs WHERE id = %s", (n,))
    clerk = job if sys.argv[2] else psycopg.connect(sys.argv[1], autocommit=True)
    clerk.execute("UPDATE jobs SET runs = runs + 1 WHERE id = %s", (n,))
PY
stop
replay_unless_a_heap_fills --speed max
