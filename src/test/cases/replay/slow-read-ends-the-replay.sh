# A transaction's second statement sorts 16 MB, and its client is slow to read them. Meanwhile a job rewrites 100 kB 500 times. The test store has production's heap.
# The run ends `inconclusive` with "snapshot too old". Right: `consistent`. Promise R2. With CONTROL=1 the client reads first.
# Cause: Stamper placed a statement where it ended, so the replay held it back until the job had run.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 192
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' -c "INSERT INTO t VALUES (1, '')" -c 'CREATE TABLE report (id int PRIMARY KEY, line text)' || fail "set-up: no tables"
"$PY" - "$GW" <<'PY' || fail "set-up: no rows"
import psycopg, sys
app = psycopg.connect(sys.argv[1], autocommit=True)
for first in range(0, 4000, 250):
    with app.cursor().copy("COPY report FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * 4000}\n" for n in range(first, first + 250)))
PY
start
"$PY" - "$GW" "${CONTROL:-}" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
job, reader = (psycopg.connect(sys.argv[1], autocommit=True) for _ in "ab")
reader.execute("BEGIN; SELECT id FROM t")
rows = reader.cursor().stream("SELECT * FROM report ORDER BY id DESC")
next(rows)
if sys.argv[2]:
    rows = list(rows)
for n in range(500):
    job.execute("UPDATE t SET note = %s WHERE id = 1", (f"{n:04}" * 25_000,))
assert len(list(rows)) == 3999
reader.execute("COMMIT")
PY
stop
replay_unless_a_heap_fills --speed max
