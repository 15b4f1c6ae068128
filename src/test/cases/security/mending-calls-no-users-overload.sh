# A user has an overload of format that fits Reprise's own calls best, a key of an extension's type, and a table that forces row security on it.
# Right: the writes to both tables are mended, and the overload never runs. Promise V17.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE EXTENSION citext; CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION shop.format(text, text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', current_user; RETURN pg_catalog.format($1, $2); END $$;
CREATE TABLE shop.t (name citext PRIMARY KEY, n float8);
CREATE TABLE shop.closed (id int PRIMARY KEY, n float8);
ALTER TABLE shop.closed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON shop.closed USING (id > 0);
SQL
cluster; start
q "${GW/postgres@/clerk@}" -c "INSERT INTO shop.t VALUES ('Ann', random())" -c 'INSERT INTO shop.closed VALUES (1, random())' || fail "set-up: the writes failed"
stop
no_false_alarm 2
! grep -q 'marker of' "$W/test.log" || fail "clerk's overload ran"
jq -e '.final_state == "equal"' "$W/run.json" >/dev/null || fail "the writes were not mended: $(jq -r .reason "$W/run.json")"
