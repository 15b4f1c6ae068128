# A transaction stays open while a job rewrites 100 kB 600 times, and then writes. Production has the heap to keep its snapshot, and the test store has not.
# The run ends `inconclusive` with "snapshot too old". Right: `consistent`. Promise R2. With CONTROL=1 it writes before the job.
# Cause: its commit keeps its place in the order, and the test store gives its snapshot up before then.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
store
sed -i -E '/^name = .*production-store/a heap_mib = 2048' "$W/cluster/cluster.toml"
heap 128 test-store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' -c "INSERT INTO t VALUES (1, '')" -c 'CREATE TABLE names (name text PRIMARY KEY)' || fail "set-up: no tables"
start
"$PY" - "$GW" "${CONTROL:-}" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
job, writer = (psycopg.connect(sys.argv[1], autocommit=True) for _ in "ab")
def rewrite():
    for n in range(600):
        job.execute("UPDATE t SET note = %s WHERE id = 1", (f"{n:04}" * 25_000,))
def write():
    writer.execute("INSERT INTO names VALUES ('a'); COMMIT")
writer.execute("BEGIN; SELECT id FROM t")
for step in (write, rewrite) if sys.argv[2] else (rewrite, write):
    step()
PY
stop
replay_unless_a_heap_fills --speed max
