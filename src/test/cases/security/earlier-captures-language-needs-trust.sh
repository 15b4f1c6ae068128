# As unfenced-language-is-cut-off, in a capture of an earlier release, which put no such request in doubt.
# Right: nothing acts on the test server as a whole until --trust names the language. The replay is then consistent.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE FUNCTION handler() RETURNS language_handler LANGUAGE c AS '$libdir/plpgsql', 'plpgsql_call_handler';
CREATE TRUSTED LANGUAGE pltcl HANDLER handler;
CREATE TABLE jobs (command text); INSERT INTO jobs VALUES ('SELECT pg_reload_conf()');
CREATE FUNCTION run(text) RETURNS void LANGUAGE pltcl AS 'BEGIN EXECUTE $1; END';
SQL
new=$REPRISE REPRISE=$(old_release b4a0cc3)/reprise
capture -c 'SELECT run(command) FROM jobs'
REPRISE=$new
{ r down && r up; } >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
refused() {
  r "$@" >"$W/refused.log" 2>&1
  code=$?
  ! grep -q 'received SIGHUP' "$W/test.log" || fail "$* made the test server reload its settings"
  [ $code = 3 ] && grep -q -- '--trust pltcl' "$W/refused.log" || fail "$* was not refused: $(tail -1 "$W/refused.log")"
}
refused replay c
refused restore c
r restore c --trust pltcl >"$W/restore.log" 2>&1 || fail "restore: $(tail -1 "$W/restore.log")"
refused replay c --no-restore
expect consistent --trust pltcl
grep -q 'received SIGHUP' "$W/test.log" || fail "the trusted routine did not run"
