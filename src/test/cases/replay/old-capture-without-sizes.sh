# As batch-without-row-changes, but release 4776682 records the capture, and notes no sizes once it has given its row changes up.
# Right: `consistent`.
# Promise: R2, B2.
# Cause: probably that with no sizes WriteHorizon holds nothing back, and RunAhead's estimate from the quiet time lets the small UPDATE take its snapshot before the job.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
new=$REPRISE
REPRISE=$(old_release 4776682)/reprise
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
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
replay_unless_a_heap_fills --speed max
