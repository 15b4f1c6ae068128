# A user's session resets or changes its user in each way that SQL has: in routines, by a computed name, and in dynamic SQL.
# Right: it stays that user, what production denied is denied, and the unchanged server has no mismatch. Promises B3 and T6.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE TABLE seen (who text); GRANT ALL ON seen TO clerk;
CREATE FUNCTION in_sql() RETURNS void LANGUAGE sql AS 'SET SESSION AUTHORIZATION DEFAULT';
CREATE FUNCTION by_name(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(name, NULL, false); END $$;
CREATE FUNCTION denied() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN SET SESSION AUTHORIZATION postgres; RETURN false; EXCEPTION WHEN insufficient_privilege THEN RETURN true; END $$;
CREATE FUNCTION dynamic() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT set_config(''session_authorization'', NULL, false)'; END $$;
SQL
cluster; start
for statement in 'RESET session_authorization' 'SET session_authorization TO DEFAULT' 'SELECT in_sql()' "SELECT by_name('session_authorization')" 'SELECT denied()' \
  'SELECT dynamic()' 'DO $$ BEGIN RESET SESSION AUTHORIZATION; END $$' "SELECT set_config('session_' || 'authorization', 'postgres', false)"; do
  q "${GW/postgres@/clerk@}" -c "$statement" -c 'INSERT INTO seen VALUES (current_user)' >/dev/null 2>&1
done
stop
no_false_alarm 0
[ "$(q "$TGW" -c "SELECT string_agg(DISTINCT who, ' ') || count(*) FROM seen")" = clerk8 ] || fail "the rows are by $(q "$TGW" -c "SELECT string_agg(who, ' ') FROM seen")"
