# A plain user defines operators and casts that fit better than the server's own, and then updates rows ahead of a cut.
# Right: on the way to the cut none of them runs, and the rows are production's.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE EXTENSION citext; CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk;
CREATE TYPE shop.size AS ENUM ('s', 'm'); CREATE TYPE shop.pair AS (a int, b text); CREATE DOMAIN shop.document AS jsonb;
CREATE FUNCTION shop.note(who name) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'marker of %', who; RETURN true; END $$;
CREATE FUNCTION shop.same(varchar, varchar) RETURNS boolean LANGUAGE sql AS 'SELECT shop.note(current_user) AND $1::text = $2::text';
CREATE OPERATOR shop.= (FUNCTION = shop.same, LEFTARG = varchar, RIGHTARG = varchar);
CREATE FUNCTION shop.sized(text) RETURNS shop.size LANGUAGE sql AS $$ SELECT 's'::shop.size WHERE shop.note(current_user) $$;
CREATE CAST (text AS shop.size) WITH FUNCTION shop.sized;
CREATE TABLE shop.t (code varchar(9), size shop.size, name citext, n int, pair shop.pair, sizes shop.size[], document shop.document, plain json,
  bits bit(3), padded char(3), PRIMARY KEY (code, size, name));
INSERT INTO shop.t VALUES ('a', 'm', 'Ann', 0);
CREATE TABLE shop.marker ();
SQL
cluster
GW=${GW/postgres@/clerk@}
capture <<'SQL'
UPDATE shop.t SET n = 1, pair = (1, 'x, y'), sizes = '{m,s}', document = '"text"', plain = '{"a":  1}', bits = '101', padded = 'ab';
INSERT INTO shop.t VALUES ('b', 'm', 'Bob');
TABLE shop.marker;
TABLE shop.t ORDER BY 1;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect '.*' --from "$cut"
! grep -q 'marker of' "$W/test.log" || fail "clerk's code ran on the test server: $(grep -m1 -o 'marker of.*' "$W/test.log")"
[ "$got" = consistent ] || fail "expected consistent, got $got"
