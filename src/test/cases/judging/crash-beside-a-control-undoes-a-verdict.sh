# A run has ended with `regressions`. Its command is killed while the control checks it, and the test server then crashes.
# Right: `--resume` reports the verdict that the run had, and says why the control could not check it. Promise R3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'"
capture -c 'SELECT fee()'
SPARE=1 control
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
spare=postgresql://postgres@127.0.0.1:$((PORT + 92))/postgres
locks() { [ "$(q "$spare" -c "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'pg_database'::regclass AND $1")" = t ]; }
q "$spare" -c 'BEGIN; LOCK pg_database IN SHARE MODE; SELECT pg_sleep(300)' >/dev/null 2>&1 &
await locks "mode = 'ShareLock'"
"$REPRISE" replay c --speed max --no-restore >"$W/first.log" 2>&1 &
command=$!
await locks 'NOT granted'
crash $command
q "$spare" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() ORDER BY wait_event = 'PgSleep'" >/dev/null
recover() { pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$NEW" test "$TP"; }
trigger recover
restored=
expect regressions --resume
trigger grep -q 'could not check these differences.*crashed' "$W/run.json" || fail "no cause: $(summary)"
