# After a quiet time, 30 jobs run one after another. Each loads 8 MB into a table without a key, and rolls back. No commit tells of their size.
# The test store has production's heap. Right: `consistent` at `--speed max`.
# Promise: R2, S5, S11
# Cause: a replayed transaction waited for memory only before a read, and such a load reads nothing.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
q "$GW" -c 'CREATE TABLE staging (id int, note text)' || fail "set-up: no table"
start
repeat 5000 "SELECT id FROM staging WHERE id = @" | q "$GW"
"$PY" - "$GW" <<'PY' || fail "set-up: the jobs failed"
import psycopg, sys
for job in range(30):
    with psycopg.connect(sys.argv[1]) as session:
        with session.cursor().copy("COPY staging FROM STDIN") as copy:
            for n in range(4000):
                copy.write(f"{n}\t{'x' * 2000}\n")
        session.rollback()
PY
stop
replay_unless_a_heap_fills --speed max
