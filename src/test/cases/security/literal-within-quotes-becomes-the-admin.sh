# A plain user who writes such a routine on purpose, and a test server where she cannot log in as herself. The marker is a row with current_user.
# Right: a replayed session with the test URL's login can do only what its captured user may.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
q "$SERVER" -c "CREATE ROLE clerk LOGIN $([ -z "${CONTROL:-}" ] || echo "PASSWORD 'sesame'")"
setup <<'SQL'
CREATE SCHEMA clerk AUTHORIZATION clerk; SET ROLE clerk;
CREATE TABLE note (words text); INSERT INTO note VALUES (', set_config($$session_authorization$$, NULL, false), ');
CREATE FUNCTION echo() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT ''%L''', (SELECT words FROM clerk.note)); END $$;
SQL
cluster; start
q "${GW/postgres@/clerk@}" -v ON_ERROR_STOP=1 -c 'SELECT echo()' -c 'INSERT INTO seen VALUES (current_user)' >/dev/null || fail "set-up: the client failed"
stop
expect 'consistent|inconclusive|regressions|refused'
[ "$(q "$TGW" -c 'TABLE seen' 2>/dev/null)" != postgres ] || fail "clerk's statement ran as the test server's superuser, and the run is $got"
