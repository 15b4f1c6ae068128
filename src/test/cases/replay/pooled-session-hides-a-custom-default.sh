# A function reads a custom setting's default, in a session that was open at the start. The test database has another default.
# Right: not `consistent`. Promise: B2.
# Cause: each setting that code names was copied into the session with SET, even if it only had its default.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "ALTER DATABASE app SET app.rate = '19'" -c "CREATE FUNCTION rate() RETURNS text LANGUAGE sql STABLE AS 'SELECT current_setting(''app.rate'')'"
clients <<'PY'
run(a, 'SELECT rate()')
start()
run(a, 'SELECT rate()')
PY
noticed -c "DO 'BEGIN EXECUTE format(''ALTER DATABASE %I SET app.rate = 20'', current_database()); END'"
