# After a quiet time, 300 sessions run one after another. Each puts a 1 MB document into a table without a key, looks up a quota, and rolls back.
# The test store has production's heap. At `--speed max` the run ends as `inconclusive`, or a node dies. Right: `consistent`. Promises R2, S5, S11.
# With CONTROL=1 one session sends the same transactions.
# Cause: TableView.awaitRoom asks for 0 bytes, so ReplayPressure.spares lets every transaction make its first write, however large. It then waits at
# its next read and keeps the document. No commit tells WriteHorizon of these sizes.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
q "$GW" -c 'CREATE TABLE staging (id int, document text)' -c 'CREATE TABLE quota (id int PRIMARY KEY, bytes int)' -c 'INSERT INTO quota VALUES (1, 0)' || fail "set-up: no tables"
start
"$PY" - "$GW" "${CONTROL:-}" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
session = psycopg.connect(sys.argv[1], autocommit=True)
for n in range(20_000):
    session.execute("SELECT bytes FROM quota WHERE id > 0")
for n in range(300):
    if not sys.argv[2]:
        session = psycopg.connect(sys.argv[1], autocommit=True)
    session.execute("BEGIN")
    session.execute("INSERT INTO staging VALUES (%s, %s)", (n, f"{n:04}" * 250_000))
    session.execute("SELECT bytes FROM quota WHERE id = 1")
    session.execute("ROLLBACK")
PY
stop
replay_unless_a_heap_fills --speed max
