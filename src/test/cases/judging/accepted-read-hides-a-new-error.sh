# An upgrade from 15 to 18 is replayed with the list that was accepted on the unchanged server.
# Right: a statement that was accepted for its clock's value, and fails on the new version, is not `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
after_finish() { pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null; start_server "$P18" newer $((PORT + 92))
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval); INSERT INTO invoice VALUES (1, '-5 months')"
# The quarter is 0 on version 15, and -2 on version 18.
capture -c "SELECT make_date(2027, 1 + 3 * extract(quarter FROM late)::int, 1), $(when 'clock_timestamp()' 'now()') FROM invoice WHERE id = 1"
passes
r up --test "${SERVER/$TP/$((PORT + 92))}" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
any $ACCEPT
grep -q 'date field value out of range' "$W/newer.log" || fail "set-up: the query did not fail on version 18"
[ "$got" != consistent ] || fail "the query fails with 22008 on version 18, and the run is consistent"
