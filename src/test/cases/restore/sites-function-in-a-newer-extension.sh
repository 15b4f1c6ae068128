# A site has added a function to citext, of which PostgreSQL 18 has a newer version. With CONTROL=1 the function is not the extension's.
# Right: the restore has it, or names it, and a change elsewhere is a regression. It names an edited one too. Promise B3.
. "$CASES_LIB"
NEW=$P18
servers
setup -c 'CREATE EXTENSION citext' -c "CREATE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(\$1)'" \
  -c "CREATE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 10'" -c 'REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC'
trigger setup -c 'ALTER EXTENSION citext ADD FUNCTION slug(text)'
capture -c 'SELECT fee()' -c "SELECT slug('A')"
expect 'consistent|inconclusive'
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 15'"
expect regressions
r capture delete c >"$W/delete.log" 2>&1 || fail "set-up: $(tail -1 "$W/delete.log")"
setup -c 'DROP EXTENSION citext' -c 'CREATE EXTENSION citext'
trigger setup -c "CREATE OR REPLACE FUNCTION split_part(citext, citext, int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT \$1::text'"
capture -c "SELECT split_part('a-b'::citext, '-'::citext, 2)"
expect 'consistent|inconclusive'
