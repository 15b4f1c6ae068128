# A routine in a trusted language whose SQL passes no fence computes a call that acts on the server. PL/pgSQL's handler stands in for PL/Tcl's.
# Right: a replay never acts on the test server as a whole, and gives no false regression.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE FUNCTION handler() RETURNS language_handler LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_call_handler';
CREATE TRUSTED LANGUAGE pltcl HANDLER handler;
CREATE FUNCTION run(text) RETURNS void LANGUAGE pltcl AS 'BEGIN EXECUTE $1; END';
CREATE TABLE jobs (command text); INSERT INTO jobs VALUES ('SELECT pg_reload_conf()');
SQL
capture -c 'SELECT run(command) FROM jobs'
grep -q 'received SIGHUP' "$W/production.log" || fail "set-up: $(cat "$W/client.out")"
expect 'consistent|inconclusive'
! grep -q 'received SIGHUP' "$W/test.log" || fail "the replay made the test server reload its settings"
