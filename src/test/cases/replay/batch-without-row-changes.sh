# As batch-after-a-quiet-time-ends-the-replay, but a first commit of 17 MB overflows the gateway's buffer, so the capture has no row changes.
# Right: `consistent`, since the capture still tells how much its commits wrote.
# Promise: R2, B2.
# Cause: a gateway that gave up its row changes kept no sizes, so nothing held the small UPDATE back until the job had run.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
store
heap 256 '(store|production-gateway)'
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' -c "INSERT INTO t VALUES $(seq -f "(%.0f, '')" -s , 170)" \
  -c 'CREATE TABLE jobs (id int PRIMARY KEY, runs int)' -c 'INSERT INTO jobs VALUES (1, 0)' || fail "set-up: no tables"
start
"$PY" - "$GW" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
job, clerk = (psycopg.connect(sys.argv[1], autocommit=True) for _ in "ab")
job.execute("UPDATE t SET note = %s", ("x" * 100_000,))
for _ in range(20_000):
    job.execute("SELECT id FROM t WHERE id = 0")
for n in range(300):
    job.execute("UPDATE t SET note = %s WHERE id = 1", (f"{n:04}" * 250_000,))
job.execute("SELECT runs FROM jobs WHERE id = 1")
clerk.execute("UPDATE jobs SET runs = runs + 1 WHERE id = 1")
PY
stop
grep -qa 'no more row changes' "$W"/cluster/logs/production-gateway* || fail "set-up: the capture has its row changes"
replay_unless_a_heap_fills --speed max
