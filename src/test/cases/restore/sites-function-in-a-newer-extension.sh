# A site has added a function to citext, of which PostgreSQL 18 has a newer version. With CONTROL=1 the function is not the extension's.
# Right: the restore has it, or names it. Promise B3.
. "$CASES_LIB"
NEW=$P18
servers
setup -c 'CREATE EXTENSION citext' -c "CREATE FUNCTION slug(text) RETURNS text LANGUAGE sql AS 'SELECT lower(\$1)'"
trigger setup -c 'ALTER EXTENSION citext ADD FUNCTION slug(text)'
capture -c "SELECT slug('A')"
expect 'consistent|inconclusive'
