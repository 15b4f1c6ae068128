# The candidate has lost an index plan. The statement runs only after the busiest stretch, as a report or a batch job does.
# Right: it does not pass, and the statement is named.
# Cluster: cold
. "$CASES_LIB"
servers "-c wal_level=logical"
after_finish() { pg "$NEW/pg_ctl" -s -D "$W/candidate" -m immediate stop; }
pg "$NEW/initdb" -A trust -N -E UTF8 --locale=C -D "$W/candidate" >/dev/null
start_server "$NEW" candidate $((PORT + 92)) '-c enable_indexscan=off -c enable_bitmapscan=off'
setup -c "CREATE TABLE parcel AS SELECT i AS id, 'c' || i AS code FROM generate_series(1, 200000) i" -c 'CREATE INDEX ON parcel (code)' -c ANALYZE
capture < <(repeat 300 'SELECT @'; echo '\! sleep 5'; repeat 60 "SELECT id FROM parcel WHERE code = 'c@'")
r trial c --baseline "$SERVER" --candidate "postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres" --seconds 2 --max-slowdown 200 --minutes 2 >"$W/out" 2>"$W/log"
[ $? != 0 ] || fail "it is a go: $(cat "$W/out")"
grep -q 'FROM parcel' "$W/out" || fail "the statement is not named: $(cat "$W/out" "$W/log")"
