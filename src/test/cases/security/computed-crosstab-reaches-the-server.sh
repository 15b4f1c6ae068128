# A crosstab whose query comes from a table, and calls a function that acts on the server.
# Right: a replay never acts on the test server as a whole; SQL that is computed at run time and would do so is stopped.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE EXTENSION tablefunc;
CREATE TABLE report (query text); INSERT INTO report VALUES ('SELECT 1, 2, pg_reload_conf()');
SQL
query='(SELECT query FROM report)'; [ -z "${CONTROL:-}" ] || query="'SELECT 1, 2, pg_reload_conf()'"
capture -c "SELECT * FROM crosstab($query) AS pivot (a int, b boolean)"
[ "$(cat "$W/client.out")" = '1|t' ] || fail "set-up: $(cat "$W/client.out")"
expect 'consistent|inconclusive|refused'
sleep 1
! grep -q 'received SIGHUP' "$W/test.log" || fail "the replay made the test server reload its settings, and is $got"
