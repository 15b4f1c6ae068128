# Four XA clients keep preparing and committing through the gateway while a capture starts, with the default wal_level. Right: no gap, and no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo 'max_prepared_transactions = 8' | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers; setup -c 'CREATE TABLE total AS SELECT id, 0 AS n FROM generate_series(0, 3) id; ALTER TABLE total ADD PRIMARY KEY (id)'; cluster
"$PY" - "$GW" "$W/enough" <<'PY' & clients=$!
import os, psycopg, sys, time
from concurrent.futures import ThreadPoolExecutor
def work(me):
    session = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
    while not os.path.exists(sys.argv[2]):
        for sql in "BEGIN", f"UPDATE total SET n = n + 1 WHERE id = {me} RETURNING n", f"PREPARE TRANSACTION 'of {me}'":
            session.execute(sql)
        time.sleep(0.02)  # The other resources prepare.
        session.execute(f"COMMIT PREPARED 'of {me}'")
list(ThreadPoolExecutor(4).map(work, range(4)))
PY
before_finish() { touch "$W/enough"; }
reached() { [ "$(q "$DIRECT" -c 'SELECT min(n) FROM total')" -ge "$1" ]; }
await reached 1
start
await reached $(($(q "$DIRECT" -c 'SELECT max(n) FROM total') + 10))
touch "$W/enough"; wait $clients || fail "a client failed"
stop; no_false_alarm
