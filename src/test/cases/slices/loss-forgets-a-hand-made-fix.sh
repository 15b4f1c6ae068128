# Right: someone else's write or schema change during a run gives `inconclusive`, whatever matched.
# Takes: an ordinary fault: someone mends a function in the test database during a run, and the test server is later restarted.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup -c "CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION price() RETURNS text STABLE LANGUAGE sql AS 'SELECT (10.0 ^ -18)::text'"
capture < <(repeat 5 'INSERT INTO t VALUES (-@)'; echo 'SELECT price();'; repeat 40 'INSERT INTO t VALUES (@)')
upto() { r replay c --speed max --until "$@" >"$W/part.log" 2>&1; grep -q -- '--resume$' "$W/part.log" || fail "set-up: $(tail -1 "$W/part.log")"; }
upto 4
q "$TGW" -c "CREATE OR REPLACE FUNCTION price() RETURNS text STABLE LANGUAGE sql AS \$\$SELECT '$(cat "$W/client.out")'\$\$" || fail "set-up: no change"
upto 60 --resume
restart() { pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop; start_server "$NEW" test "$TP"; }
trigger restart
any --resume
[ "$got" != consistent ] || fail "consistent, though price() matched only because someone had replaced it during the run"
