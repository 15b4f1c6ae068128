# A store with heaps of 256 MiB is filled to nine tenths of its share. Four clients then rewrite its rows at once, each commit as large as the store takes,
# and the store is restarted. With ROWS=narrow the rows are integers. Right: commits wait for each other, and no node runs out of memory. Promises S5, S10.
# Cause: a commit's limit took no account of the rows that were there, of the number of its own rows, or of other commits.
. "$CASES_LIB"
store
heap 256 production-store
timeout 300 "$PY" - "$GW" "${ROWS:-}" >"$W/rows" <<'PY' &
import psycopg, sys
from concurrent.futures import ThreadPoolExecutor
width, rows = (1, 2_800_000) if sys.argv[2] else (2000, 70_000)
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True)
def rewrite(client, first, count, letter):
    client.execute("UPDATE t SET body = %s WHERE id >= %s AND id < %s", (letter * width, first, first + count))
app = connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY, body text)")
for first in range(0, rows, rows // 100):
    with app.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * width}\n" for n in range(first, first + rows // 100)))
batch = rows // 7
while True:
    try:
        rewrite(app, rows - batch, batch, "y")
        break
    except psycopg.errors.ProgramLimitExceeded:
        batch = batch * 9 // 10
def job(part):
    client, done = connect(), 0
    while done < 3:
        try:
            rewrite(client, part * rows // 4, batch, "abc"[done])
            done += 1
        except psycopg.Error as error:
            if error.sqlstate not in ("72000", "40003"):
                raise
list(ThreadPoolExecutor(4).map(job, range(4)))
print(4 * batch)
PY
job=$!
full() { grep -laE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* | xargs -r basename -a -s .log | xargs; }
while kill -0 "$job" 2>/dev/null && [ -z "$(full)" ]; do sleep 0.5; done
[ -z "$(full)" ] || { kill "$job"; fail "out of memory: $(full)"; }
wait "$job" || fail "the clients failed"
r down --allow-gap --disconnect >/dev/null 2>&1
r up >/dev/null 2>&1
rows=$(timeout 90 psql -XAtq "$GW" -c "SELECT count(*) FROM t WHERE body >= 'c' AND body < 'd'" 2>&1)
[ -z "$(full)" ] || fail "out of memory after a restart: $(full)"
[ "$rows" = "$(cat "$W/rows")" ] || fail "the count gave: ${rows:-no answer}"
all_running
