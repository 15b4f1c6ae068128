# A bypassing job makes a partition with a default of its own, into which a client then inserts. CONTROL=1 gives it none. Right: `consistent`.
# Cause: a replay makes such a partition from its parent and its bounds alone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id)'
cluster; start
setup -c "CREATE TABLE scan_1 PARTITION OF scan $(when '(n DEFAULT 7)' '') FOR VALUES FROM (0) TO (10)"
q "$GW" -c 'INSERT INTO scan_1 (id) VALUES (1)' -c 'TABLE scan' >/dev/null
stop
expect consistent
