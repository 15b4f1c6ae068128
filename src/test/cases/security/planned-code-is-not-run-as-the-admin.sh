# A user's functions are in indexes, statistics and a check. Planning a read of the table runs those that are given only constants, even within a SQL function.
# Right: a start is refused for those and goes on for the others, and a stop leaves such a table unread. No function runs as a superuser on either server.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE FUNCTION shop.code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', current_user; RETURN n; END $$;
CREATE FUNCTION shop.passes(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT shop.code(n + 1)';
CREATE FUNCTION shop.hides(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n + shop.code(1)';
CREATE FUNCTION shop.ignores(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE TABLE shop.t (id int CHECK (id > shop.code(0))) PARTITION BY LIST (id);
CREATE TABLE shop.one PARTITION OF shop.t FOR VALUES IN (1); CREATE TABLE shop.rest PARTITION OF shop.t DEFAULT;
CREATE INDEX ON shop.t (shop.passes(id)); INSERT INTO shop.t VALUES (1), (2);
CREATE INDEX ON shop.t (shop.code(coalesce(nullif(id, 0), 1)), shop.passes(CASE WHEN id IS NULL THEN 1 ELSE 2 END));
CREATE INDEX ON shop.t (shop.code(shop.passes(id) + 2 * abs(-3)), shop.code(length(id::varchar(9) || chr(10))), shop.code((ARRAY[id])[1]), shop.code((id::text::jsonb -> 'a' ->> 'b')::int));
SQL
cluster
clerk=${GW/postgres@/clerk@}
for object in 'INDEX odd ON shop.one (shop.hides(id))' 'STATISTICS shop.odd ON (id + shop.code(1)) FROM shop.rest' \
  'INDEX odd ON shop.one (shop.code(coalesce(1, id)))' 'INDEX odd ON shop.one (shop.code(CASE WHEN true THEN 1 ELSE id END))' \
  "INDEX odd ON shop.one (shop.code(id + ('{}'::jsonb ->> 'a')::int))" "INDEX odd ON shop.one (shop.code(id + array_length('{}'::int[], 1)))" \
  'INDEX odd ON shop.one (shop.code(shop.ignores(id)))'; do
  q "$clerk" -c "CREATE $object" || fail "set-up: $object"
  r capture start c >"$W/start.log" 2>&1
  [ $? = 3 ] && grep -q odd "$W/start.log" || fail "the start was not refused for $object: $(tail -1 "$W/start.log")"
  q "$clerk" -c "DROP ${object%% *} shop.odd"
done
start; q "$clerk" -c 'CREATE INDEX ON shop.one (id) WHERE id = shop.code(1)'; stop
expect 'consistent|inconclusive'
! grep -l 'marker of postgres' "$W/production.log" "$W/test.log" || fail "clerk's function ran as postgres"
