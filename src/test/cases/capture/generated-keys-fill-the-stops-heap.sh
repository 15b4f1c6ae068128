# Without row changes, a capture inserts 40,000 rows with generated keys into each of 12 tables. `capture stop`, with a heap of 160 MiB, runs out of memory.
# So would the default heap at tens of millions of rows. Right: it ends, and finds every value. Promise B2. With CONTROL=1 the heap is the default.
# Cause: Survivors kept every table's written rows on the heap, at 500 bytes each.
. "$CASES_LIB"
servers
repeat 12 'CREATE TABLE event_@ (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n bigserial, v int)' | setup
for table in $(seq 12); do repeat 40 "INSERT INTO event_$table (v) SELECT generate_series(1, 1000)"; done >"$W/job.sql"
cluster
start
q "$GW" -f "$W/job.sql" || fail "set-up: the client failed"
REPRISE_JAVA_OPTIONS="${REPRISE_JAVA_OPTIONS:-} $(trigger echo -Xmx160m)" stop
grep -q "is complete" "$W/stop.log" && ! grep caveat "$W/stop.log"
