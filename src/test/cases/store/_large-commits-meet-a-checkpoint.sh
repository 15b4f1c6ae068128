# A store with heaps of 256 MiB is filled to nine tenths of its share. Eight clients rewrite its rows in commits that it takes, and a checkpoint lasts
# 30 s, since the followers are slow. A busy machine can do the same. As it ends, store nodes run out of heap, in about one run of three.
# Right: commits wait for each other, and no node runs out of memory. Promises S5, S10. With CONTROL=1 there is one client.
# Cause: while the log was full, an admitted commit was sent again and again but never asked again. Its place in LargeCommits lapsed after 7 s, the next was
# admitted, and all of them were taken at once when the checkpoint ended.
. "$CASES_LIB"
store
heap 256 production-store
timeout 170 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 1 || echo 8)" <<'PY' &
import psycopg, sys
from concurrent.futures import ThreadPoolExecutor
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True)
app = connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY, body text)")
for first in range(0, 70_000, 700):
    with app.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * 2000}\n" for n in range(first, first + 700)))
def job(part):
    client = connect()
    while True:
        try:
            client.execute("UPDATE t SET body = %s WHERE id >= %s AND id < %s", ("y" * 2000, part * 8000, part * 8000 + 3000))
        except psycopg.Error as error:
            if error.sqlstate not in ("72000", "40003", "58000"):
                raise
list(ThreadPoolExecutor(8).map(job, range(int(sys.argv[2]))))
PY
job=$!
full() { grep -laE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* | xargs -r basename -a -s .log | xargs; }
logged() { grep -qa "$1" "$W"/cluster/logs/production-store*; }
mapfile -t followers < <(r status | awk '/^production-store.*follower/ { print $3 }')
before_finish() { kill -CONT "${followers[@]}"; kill "$job"; }
until logged 'checkpoint begun' || [ -n "$(full)" ]; do
  kill -0 "$job" 2>/dev/null || fail "set-up: no checkpoint"
  sleep 0.2
done
until=$((SECONDS + 20))
while [ "$SECONDS" -lt "$until" ]; do
  kill -STOP "${followers[@]}" && sleep 0.08
  kill -CONT "${followers[@]}" && sleep 0.03
done
while kill -0 "$job" 2>/dev/null && [ -z "$(full)" ] && ! logged 'is complete'; do sleep 0.5; done
sleep 6
grep -ah checkpoint "$W"/cluster/logs/production-store* | sort
[ -z "$(full)" ] || fail "out of memory: $(full)"
kill -0 "$job" 2>/dev/null || fail "the clients failed"
all_running
