# 400 short sessions each store a 1 MB document that compresses well. The planner has 256 MiB. Right: `consistent`, and all nodes run.
# Promise: S5, R2.
# Cause: a layout task is weighed by its blocks' stored bytes, but kept each lane's last page uncompressed until its end.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
store
heap 256 "(store|planner)"
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, document text)' -c "INSERT INTO t VALUES (1, '')" || fail "set-up: no table"
start
"$PY" - "$GW" <<'PY' || fail "set-up: the clients failed"
import psycopg, sys
for n in range(400):
    session = psycopg.connect(sys.argv[1], autocommit=True)
    session.execute("UPDATE t SET document = %s WHERE id = 1", (f"{n:04}" * 250_000,))
PY
stop
replay_unless_a_heap_fills --speed max
