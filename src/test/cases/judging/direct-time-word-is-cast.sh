# A write that bypasses the gateways stores the word `now`, and a query casts it to a time. Right: no mismatch. Promise: B3.
# Cause: objects/StoredTimes follows statements, and not the row changes of such writes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup -c 'CREATE TABLE scan (at text PRIMARY KEY)'
cluster; start
setup -c "INSERT INTO scan VALUES ('$(when now 2026-01-02)')"
q "$GW" -c 'SELECT at::timestamptz FROM scan' >/dev/null
stop
no_false_alarm 1
