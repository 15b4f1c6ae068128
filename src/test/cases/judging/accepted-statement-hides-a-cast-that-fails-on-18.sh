# A read returns the clock beside a text column that is cast to an interval. It is accepted for its clock after a run on 15. On 18 that cast fails with 22007.
# Right: with the list from 15, the run on 18 is not consistent.
# Takes: plain use.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c "CREATE TABLE rule (id int PRIMARY KEY, span text); INSERT INTO rule VALUES (1, '1 day ago 2 hours')"
capture -c "SELECT clock_timestamp(), $(when 'CAST(span AS interval)' span::interval) FROM rule"
passes
pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop; rm -rf "$W/test"; NEW=$P18
pg "$NEW/initdb" -A trust -N -E UTF8 --locale=C -D "$W/test" >/dev/null; start_server "$NEW" test "$TP"
any $ACCEPT
grep ERROR "$W/test.log" | grep -m1 interval || fail "set-up: the statement did not fail on 18"
[ "$got" != consistent ] || fail "consistent, though the statement fails on 18"
