# A store with heaps of 512 MiB holds 280 MB of rows, which fit. One client rewrites them in commits of 40 MB, under the limit of 42 MiB. Store nodes run
# out of heap, and often again at the next start. Right: such a commit waits or is refused, and a node whose live rows fit starts. Promises S5, S10.
# With CONTROL=1 the same rows are rewritten in commits of 2 MB.
# Cause: Replica allows a commit a twelfth of the heap, whatever else is there. HeapShare has no share for its copies, and lets rows, versions, keys and log take 11/16.
. "$CASES_LIB"
store
heap 512 production-store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, body text)' || fail "set-up: no table"
"$PY" - "$GW" <<'PY' || fail "set-up: the rows were not stored"
import psycopg, sys
app = psycopg.connect(sys.argv[1], autocommit=True)
for first in range(0, 140_000, 1000):
    with app.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * 2000}\n" for n in range(first, first + 1000)))
PY
full() { cat "$W"/cluster/logs/* | grep -acE 'OutOf(Direct)?MemoryError'; }
batch=$([ -n "${CONTROL:-}" ] && echo 1000 || echo 20000)
for first in $(seq 0 "$batch" 279999); do
  echo "UPDATE t SET body = '$(printf %02000d "$first")' WHERE id >= $((first % 140000)) AND id < $((first % 140000 + batch));"
done >"$W/job.sql"
timeout 90 psql -XAtq "$GW" -f "$W/job.sql" >"$W/job.log" 2>&1 &
job=$!
while kill -0 "$job" 2>/dev/null && [ "$(full)" = 0 ]; do sleep 0.5; done
kill "$job" 2>/dev/null && sleep 3
r down --allow-gap --disconnect >/dev/null 2>&1
before=$(full)
r up >/dev/null 2>&1
rows=$(timeout 30 psql -XAtq "$GW" -c 'SELECT count(*) FROM t' 2>&1)
[ "$(full)" = 0 ] || fail "out of memory $before times in the job, and $(($(full) - before)) after a restart. The count gave: ${rows:-no answer}"
[ "$rows" = 140000 ] || fail "the count gave: ${rows:-no answer}"
all_running
