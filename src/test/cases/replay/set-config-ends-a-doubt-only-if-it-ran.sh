# Where a session could not call set_config at the start, a pooled session's read after a reset is in doubt until a set_config has surely given a value.
# Right: no mismatch on an unchanged server, and a mismatch for each sure read once its function has changed. Promises B2, B3, T11.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role plain; setup <<'SQL'
ALTER DATABASE app SET app.region = 'north';
REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC;
CREATE FUNCTION region() RETURNS text LANGUAGE sql STABLE AS $$SELECT current_setting('app.region', true)$$;
SQL
clients <<'PY'
run(a, "SET app.region = 'west'")
run(b, 'ALTER DATABASE app RESET app.region')
run(a, 'SET ROLE plain')
start()
run(a, 'RESET ROLE')
SURE, UNSURE = 'SELECT region()', "SELECT current_setting('app.region')"
SET = "SELECT set_config('app.region', 'east', false)"
run(a, 'RESET ALL', SET + ' WHERE false', UNSURE)
run(a, 'BEGIN', "SELECT pg_catalog.set_config('App.region', 'up', true) AS region;", SURE, 'COMMIT', UNSURE)
run(a, 'BEGIN', SET, 'ROLLBACK', UNSURE, SET, SURE)
assert a.connection.pgconn.exec_params(b'SELECT set_config($1, $2, $3)', [b'app.region', b'south', b'f']).ntuples
run(a, SURE)
run(a, "SELECT set_config('app.region', NULL, false) IS NULL", UNSURE)
PY
no_false_alarm 4
change -c "CREATE OR REPLACE FUNCTION region() RETURNS text LANGUAGE sql STABLE AS \$\$SELECT upper(current_setting('app.region', true))\$\$"
expect regressions
jq -e '.mismatches == 3' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") mismatches, and not 3"
