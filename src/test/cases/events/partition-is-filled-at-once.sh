# A job that bypasses the gateways adds a partition, and fills it in its next transaction, with no client's request between the two.
# Right: the replay makes the partition first.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE reading (week int PRIMARY KEY) PARTITION BY LIST (week)'
cluster
start
q "$GW" -c 'TABLE reading' >/dev/null || fail "set-up: the first read"
setup -c 'CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1)' -c 'INSERT INTO reading VALUES (1)'
q "$GW" -c 'TABLE reading' >/dev/null || fail "set-up: the second read"
stop
expect consistent
