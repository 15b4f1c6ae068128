# Before the capture, pooled sessions set custom settings under computed names: by their own SQL, and through a routine that only clients call.
# Another custom setting gets its default after their login. They then read these. Right: those three reads are undecidable, and no other.
# Promise: B3, T11, V1.
# Cause: the server lists no custom settings, and a session that may have some under unknown names was not put in doubt.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE FUNCTION put(name text, value text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.' || name, value, false)$$;
CREATE FUNCTION get(name text) RETURNS text LANGUAGE sql STABLE AS $$SELECT current_setting('app.' || name, true)$$;
CREATE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 1';
SQL
clients <<'PY'
run(a, """SELECT set_config('claim.' || key, value, false) FROM json_each_text('{"user": "ann"}')""", "ALTER DATABASE app SET shop.currency = 'EUR'")
run(b, "SELECT put('tenant', 'north')")
start()
run(a, "SELECT current_setting('claim.user')")
run(b, "SELECT current_setting('shop.currency', true)", "SELECT get('tenant')", "SELECT put('tenant', 'south')", "SELECT get('tenant'), price()")
PY
no_false_alarm 3
jq -e '.undecidable == 3' "$W/run.json" >/dev/null || fail "$(jq .undecidable "$W/run.json") requests are undecidable"
change -c "CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
