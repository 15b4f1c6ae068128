# One transaction makes citext and adds a site's function to it. PostgreSQL 18 has a newer version. With CONTROL=1 the function is not the extension's.
# Right: the restore has it, or names it. Promise B3.
# Cause: the catalog does not tell it from a function that the newer version has dropped.
. "$CASES_LIB"
NEW=$P18
servers
adding=; trigger declare -g adding='ALTER EXTENSION citext ADD FUNCTION slug(text)'
setup -c "CREATE EXTENSION citext; CREATE FUNCTION slug(text) RETURNS text LANGUAGE sql AS 'SELECT lower(\$1)'; $adding"
capture -c "SELECT slug('A')"
expect 'consistent|inconclusive'
