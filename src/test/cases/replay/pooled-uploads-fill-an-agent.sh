# A pool's 400 sessions each run a small query at the start. Later they store a 1 MB document each, one after another, which does not compress.
# The test store, the agent and the recorders have 256 MiB. Right: `consistent`, and all nodes run.
# Promise: S5, R2.
# Cause: a lane's page held the small query and the document, and each lane's first pages were fetched and unpacked at once, whatever they weighed.
# Cores: 4, exclusive
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
store
heap 256 '(store|agent|recorder)'
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, document bytea)' -c "INSERT INTO t VALUES (1, '')" || fail "set-up: no table"
start
"$PY" - "$GW" <<'PY' || fail "set-up: the clients failed"
import os, psycopg, sys
pool = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(400)]
for session in pool:
    session.execute("SELECT id FROM t WHERE id = 2")
for session in pool:
    session.execute("UPDATE t SET document = %b WHERE id = 1", (os.urandom(1_000_000),))
PY
stop
replay_unless_a_heap_fills --speed max
