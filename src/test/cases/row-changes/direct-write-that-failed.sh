# A job that bypasses the gateways tries to insert a duplicate, and fails. A migration drops the key, so that insert would now succeed, and the run is `consistent`.
# Right: any other verdict. CONTROL=1 sends the insert through the gateway.
# Cause: a write that failed or changed no row leaves no row change, and no gateway saw its statement.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup -c 'CREATE TABLE seat (id int PRIMARY KEY, place int CONSTRAINT once UNIQUE); INSERT INTO seat VALUES (1, 1)'
cluster; start
job=$DIRECT; [ -z "${CONTROL:-}" ] || job=$GW
q "$job" -c 'INSERT INTO seat VALUES (2, 1)' 2>/dev/null && fail "set-up: the duplicate was stored"
q "$GW" -c 'SELECT * FROM seat' >/dev/null; stop
change -c 'ALTER TABLE seat DROP CONSTRAINT once'; expect 'regressions|inconclusive'
