# PUBLIC may not call set_config. A pooled session has got a search path from a routine that may, spelt as SET never would.
# Right: `consistent`. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role clerk
setup -c "CREATE FUNCTION enter(name text, list text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT set_config(name, list, false)'"
trigger setup -c 'REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC'
clients <<'PY'
pool = {login('clerk'): 'shop,public', login('clerk'): '', a: ' Shop , "public"'}
for session, path in pool.items(): run(session, "SELECT enter('temp_tablespaces', 'pg_default,pg_default')", f"SELECT enter('search_path', '{path}')")
start()
for session in pool: run(session, 'SHOW search_path', "SELECT current_setting('search_path'), current_setting('temp_tablespaces')")
PY
expect consistent
