# A site's own wrapper around dblink.
# Right: the base has no password of a routine or view that reaches outside, also if it does so through another routine.
. "$CASES_LIB"
servers
call=dblink_exec; [ -n "${CONTROL:-}" ] || call=run_remotely
setup <<SQL
CREATE EXTENSION dblink;
CREATE FUNCTION run_remotely(server text, command text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN dblink_exec(server, command); END';
CREATE FUNCTION nightly() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN RETURN $call('host=/nowhere user=sync password=MadeUpInRoutine', 'ANALYZE'); END \$\$;
CREATE VIEW remote_state AS SELECT $call('host=/nowhere user=sync password=MadeUpInView', 'ANALYZE') AS state;
SQL
capture -c 'SELECT 1'
change -c 'SELECT 1'
q "$TGW" -c "SELECT pg_get_functiondef('nightly'::regproc), pg_get_viewdef('remote_state')" >"$W/restored"
grep -q user=sync "$W/restored" || fail "set-up: the restore lacks the code"
! grep -q MadeUp "$W/restored" || fail "the base, and so the test database, holds $(grep -o 'password=MadeUp\w*' "$W/restored" | xargs)"
