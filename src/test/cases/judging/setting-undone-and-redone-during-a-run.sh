# A setting under test is taken away during a replay, just while the read that it alters runs, and then put back.
# Right: that is not `consistent`, whether the server or the database has the setting. A reload that changes nothing does no harm.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE t (x float8); INSERT INTO t VALUES (0.1::float8 + 0.2::float8)' \
  -c "CREATE FUNCTION pause(step text) RETURNS void LANGUAGE plpgsql AS 'BEGIN
    WHILE EXISTS (SELECT FROM pg_stat_activity WHERE application_name = step) LOOP PERFORM pg_sleep(0.02), pg_stat_clear_snapshot(); END LOOP; END'"
cluster; start; q "$GW" -c "SELECT pause('first')" -c 'SELECT x FROM t' -c "SELECT pause('second')" >/dev/null; stop
passes

# around FIRST SECOND: a replay, with those commands before and after its read.
around() {
  for step in first second; do PGAPPNAME=$step q "$SERVER" -c 'SELECT pg_sleep(300)' >/dev/null 2>&1 & done
  for step in first second; do await finds "$SERVER" "pg_stat_activity WHERE application_name = '$step'"; done
  for step in first second; do
    await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'pause..$step'"
    eval "$1"; shift
    q "$SERVER" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = '$step'" >/dev/null
  done &
  any $ACCEPT; wait
}
reload() { q "$SERVER" "$@" -c 'SELECT pg_reload_conf()' >/dev/null; }
digits() { reload -c "ALTER SYSTEM SET extra_float_digits = $1"; await finds "$SERVER" "pg_settings WHERE name = 'extra_float_digits' AND setting = '$1'"; }
everyone() { q "$SERVER" -c "ALTER ROLE ALL SET extra_float_digits = $1"; }

around reload reload
[ "$got" = consistent ] || fail "$got after a reload that changed nothing"
[ -z "${CONTROL:-}" ] || exit 0
digits 0; around 'digits 1' 'digits 0'
grep -q "someone changed the server's configuration" "$W/run.json" || fail "$got, and no word of the server's setting that was changed and changed back"
[ "$got" = inconclusive ] || fail "$got for the server's setting"
digits 1; everyone 1; around 'everyone 0' 'everyone 1'
[ "$got" = inconclusive ] || fail "$got for a default that was changed and changed back"
