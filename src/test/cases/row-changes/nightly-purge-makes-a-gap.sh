# A scheduled job deletes rows whose keys take over 128 MiB, in one statement and past the gateways. Long keys keep the case short.
# Right: it is applied as rows, like a smaller one, between the reads around it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=2GB'
setup -c 'CREATE TABLE tracking_event (id text PRIMARY KEY, n int)' \
  -c "INSERT INTO tracking_event SELECT n || repeat('x', 8000), n FROM generate_series(1, $(when 20000 200)) n"
cluster; start
look() { q "$GW" -c 'SELECT count(*) FROM tracking_event' -c 'SELECT count(*) FROM tracking_event WHERE n = 150' >/dev/null; }
look
setup -c 'DELETE FROM tracking_event WHERE n > 10'
look
stop
expect consistent
