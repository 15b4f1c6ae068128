# After a quiet time, 30 batch jobs run one after another in production. Each empties a table of its own and loads 8 MB into it in one transaction,
# and then empties it again. The test store has production's heap. At `--speed max` the loads all run at once, and the run ends without a verdict.
# Right: `consistent`, as at production's pace (CONTROL=1).
# Promise: R2, S5, S11
# Cause: a replayed transaction waits for memory only before a read (ReadQueue). TableView reads nothing of a table that its transaction has
# truncated or created, and RowWriter.append nothing of one without a key. So such loads never wait, and Memory.ofReplay allows 1.5 times the heap.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
repeat 30 "CREATE TABLE job@ (id int PRIMARY KEY, note text)" | q "$GW" || fail "set-up: no tables"
start
repeat 5000 "SELECT id FROM job1 WHERE id = @" | q "$GW"
"$PY" - "$GW" <<'PY' || fail "set-up: the jobs failed"
import psycopg, sys, time
for job in range(1, 31):
    with psycopg.connect(sys.argv[1], autocommit=True) as session:
        with session.transaction():
            session.execute(f"TRUNCATE job{job}")
            with session.cursor().copy(f"COPY job{job} FROM STDIN") as copy:
                for n in range(4000):
                    copy.write(f"{n}\t{'x' * 2000}\n")
        session.execute(f"DELETE FROM job{job}")
    time.sleep(0.5)
PY
stop
speed=max
[ -z "${CONTROL:-}" ] || speed=1
replay_unless_a_heap_fills --speed $speed
