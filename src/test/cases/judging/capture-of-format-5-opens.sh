# Release fc28437 captures a pooled session's call of a function with a SET clause, in format 5.
# Right: `consistent` with no change, and a regression with one. Promises B2, O12.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
old=$(old_release fc28437) new=$REPRISE
REPRISE=$old/reprise
servers; setup -c "CREATE FUNCTION fee() RETURNS text LANGUAGE sql SET lock_timeout = 200 AS 'SELECT current_setting(''app.fee'')'"
clients <<'PY'
run(a, "SET app.fee = '1'")
start()
run(a, 'SELECT fee()')
PY
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
expect consistent
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS text LANGUAGE sql AS 'SELECT 2'"; expect regressions
