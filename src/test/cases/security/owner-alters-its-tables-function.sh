# A replay writes rows through a function that belongs to their table's owner. That user makes it SECURITY INVOKER.
# Right: the table's check never runs as the test URL's superuser. Promise V17.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION shop.valid(n float8) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', current_user; RETURN true; END $$;
CREATE TABLE shop.t (id int PRIMARY KEY, n float8 CHECK (shop.valid(n)));
SQL
cluster; start; q "${GW/postgres@/clerk@}" -c 'INSERT INTO shop.t VALUES (1, random())'; stop
no_false_alarm 1
write() { q "$TGW" -c "SELECT reprise.on_table('shop.t', 'insert', '{\"id\": \"$1\", \"n\": \"1\"}', NULL, NULL)" >/dev/null 2>&1; }
write 2 || fail "set-up: the table has no function"
q "${TGW/postgres@/clerk@}" -c "ALTER FUNCTION reprise.table_$(q "$TGW" -c "SELECT 'shop.t'::regclass::oid") SECURITY INVOKER" || fail "set-up: clerk could not alter it"
! write 3 || fail "the altered function was called"
! grep -q 'marker of postgres' "$W/test.log" || fail "clerk's function ran as postgres"
