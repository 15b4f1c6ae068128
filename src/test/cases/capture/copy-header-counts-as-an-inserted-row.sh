# A client runs COPY (INSERT … RETURNING) TO STDOUT WITH (FORMAT csv, HEADER) on an unlogged table, and someone commits in another database.
# The stop reports a gap: "a transaction wrote to public.labels without passing a gateway". Nobody did. Right: a complete capture that is `consistent`.
# Promise: X15. CONTROL=1 leaves the header out.
# Cause: objects/RowBalance takes a COPY's row count for the rows that it inserted. For COPY TO, server/ResultDigest counts lines, the header among them.
. "$CASES_LIB"
servers
setup -c 'CREATE UNLOGGED TABLE labels (id int PRIMARY KEY)'
cluster
start
q "$GW" -c "COPY (INSERT INTO labels VALUES (1), (2) RETURNING id) TO STDOUT WITH (FORMAT csv $(trigger echo , HEADER))" >/dev/null || fail "set-up: the client failed"
q "${DIRECT%/*}/postgres" -c 'CREATE TABLE elsewhere ()'
r capture stop c >"$W/stop.log" 2>&1 || fail "capture stop: $(grep '^ *gap' "$W/stop.log" || tail -1 "$W/stop.log")"
expect consistent
