# Between each check of the catalog and its query, a plain user gives that query a way to run a function: views in the place of tables and
# a sequence, statistics, or a new body. An event trigger forbids schema changes by others, and no user may make temporary objects.
# Right: the function never has the superuser's rights, and the capture replays.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
raced_reads postgres
setup <<'SQL'
REVOKE TEMP ON DATABASE app FROM PUBLIC;
CREATE TABLE lib.hidden AS SELECT 1 AS id; ALTER TABLE lib.hidden OWNER TO clerk, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT session_user = 'clerk'; END $$;
CREATE EVENT TRIGGER forbid ON ddl_command_start EXECUTE FUNCTION forbid();
SQL
body='CREATE OR REPLACE FUNCTION lib.twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS'
race "$SWAP" "$SWAP" capture start first
r capture abort first >/dev/null
race "$body 'SELECT n * lib.code(2)'" "$body 'SELECT n * 2'" capture start second
r capture abort second >/dev/null
# A stop saves no generated values of a table that shares its name with a view.
setup -c 'SET client_min_messages = error; DROP EVENT TRIGGER forbid; DROP SCHEMA twin CASCADE'
start
q "$GW" -c 'INSERT INTO shop.t DEFAULT VALUES' -c 'TABLE shop.t' -c 'TABLE lib.hidden' >/dev/null
race "${STATISTICS[@]}" capture stop c
expect consistent
