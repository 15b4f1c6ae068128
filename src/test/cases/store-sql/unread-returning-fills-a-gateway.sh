# Twelve workers each delete a list of keys with RETURNING, 25 MB of rows, and are slow to read them. The gateway runs out of direct memory.
# Right: each gets its rows or 53200, and a refused one has deleted nothing. Promises S5, S9, S10. With CONTROL=1 they read at once.
# Cause: a write sends a whole page of its rows at once, a list of keys is one page, and nothing counted what then waited in the link.
. "$CASES_LIB"
store
heap 160 production-gateway
timeout 200 "$PY" - "$GW" "${CONTROL:-}" <<'PY' || fail "$(grep -ahom1 -E 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* || echo the clients failed)"
import psycopg, sys, time
def connect():
    return psycopg.connect(sys.argv[1], autocommit=True)
def result(worker):
    answer = worker.pgconn.get_result()
    state = answer.error_field(ord("C"))
    assert answer.ntuples == 250 or state == b"53200", answer.error_message
    return answer.ntuples
app = connect()
app.execute("CREATE TABLE outbox (id int PRIMARY KEY, body text)")
for n in range(3000):
    app.execute("INSERT INTO outbox VALUES (%s, %s)", (n, "x" * 100_000))
slow, deleted = [], 0
for first in range(0, 3000, 250):
    worker = connect()
    keys = ", ".join(map(str, range(first, first + 250)))
    worker.pgconn.send_query(f"DELETE FROM outbox WHERE id IN ({keys}) RETURNING *".encode())
    if sys.argv[2]:
        deleted += result(worker)
    else:
        slow.append(worker)
        time.sleep(1)
deleted += sum(map(result, slow))
assert deleted > 0
assert app.execute("SELECT count(*) FROM outbox").fetchone()[0] == 3000 - deleted
PY
all_running
! grep -qaE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/* || fail "the gateway ran out of memory"
