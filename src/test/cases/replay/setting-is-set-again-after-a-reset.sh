# Where a session could not call set_config at the start, a pooled session's read after a reset is in doubt. One before it, or after the next SET, is not.
# Right: no mismatch on an unchanged server, and a mismatch for each of those reads once their function has changed. Promises B2, B3, T11.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role plain; setup <<'SQL'
ALTER DATABASE app SET app.region = 'north';
REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC;
CREATE FUNCTION region() RETURNS text LANGUAGE sql STABLE AS $$SELECT current_setting('app.region', true)$$;
CREATE FUNCTION leave() RETURNS void LANGUAGE plpgsql AS 'BEGIN RESET app.region; END';
SQL
clients <<'PY'
run(a, "SET app.region = 'west'")
run(b, 'ALTER DATABASE app RESET app.region')
run(a, 'SET ROLE plain')
start()
run(a, 'RESET ROLE')
SURE, UNSURE = 'SELECT region()', "SELECT current_setting('app.region')"
run(a, SURE)
for reset in 'DISCARD ALL', 'RESET ALL', 'SET app.region TO DEFAULT', 'RESET "App".region', 'SELECT leave()':
    run(a, reset, UNSURE, 'BEGIN', "SET LOCAL app.region = 'up'", SURE, 'COMMIT', UNSURE, "SET app.region = 'east'", SURE)
PY
no_false_alarm 10
change -c "CREATE OR REPLACE FUNCTION region() RETURNS text LANGUAGE sql STABLE AS \$\$SELECT upper(current_setting('app.region', true))\$\$"
expect regressions
jq -e '.mismatches == 11' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") mismatches, and not 11"
