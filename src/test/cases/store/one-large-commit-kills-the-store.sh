# One COPY commits 120 MB of rows, which take under half of each node's share, on heaps of 512 MiB. The cluster is then stopped and started.
# Store nodes run out of heap, at the commit or at the start. Right: a node whose live rows fit always starts, and a commit that cannot fit is refused.
# Promises S5, S10. With CONTROL=1 the rows come in 30 commits.
# Cause: a commit is one log entry of up to 240 MiB, whatever the heap. Each of the sequencer's five Feeds encodes it for itself, and no share counts the copies.
. "$CASES_LIB"
store
heap 512 production-store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, body text)' || fail "set-up: no table"
"$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 2000 || echo 60000)" <<'PY' || fail "set-up: the rows were not stored"
import psycopg, sys
app, batch = psycopg.connect(sys.argv[1], autocommit=True), int(sys.argv[2])
try:
    for first in range(0, 60000, batch):
        with app.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{n}\t{'x' * 2000}\n" for n in range(first, first + batch)))
except (psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded, psycopg.errors.StatementCompletionUnknown):
    pass
PY
full() { cat "$W"/cluster/logs/* | grep -acE 'OutOf(Direct)?MemoryError|out of memory'; }
before=$(full)
r down --allow-gap --disconnect >/dev/null 2>&1
r up >/dev/null 2>&1
rows=$(timeout 20 psql -XAtq "$GW" -c 'SELECT count(*) FROM t' 2>&1)
[ "$(full)" = 0 ] || fail "out of memory $before times at the commit, and $(($(full) - before)) after the restart. The count gave: ${rows:-no answer}"
all_running
