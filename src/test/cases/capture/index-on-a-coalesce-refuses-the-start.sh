# An application's table has a search index on its own function of coalesce(column, ''). `capture start` exits 3, and says to
# write "the constant's value" there, so this database cannot be captured at all. Release 4776682 captured and replayed it.
# Right: it starts. Promise B1, and docs/reference/postgres-restore.md, which refuses only "a call without a column".
# Cause: PlannedCode.varies takes any argument with COALESCE, NULLIF, CASE, IS or IN for a constant, even if it begins with a column.
. "$CASES_LIB"
servers
for server in "$DIRECT" "$SERVER"; do q "$server" -c 'CREATE ROLE shop LOGIN'; done
name="first || ' ' || last"
[ -n "${CONTROL:-}" ] || name="coalesce(first, '') || ' ' || coalesce(last, '')"
setup <<SQL
ALTER DATABASE app OWNER TO shop;
SET ROLE shop;
CREATE TABLE people (id int PRIMARY KEY, first text, last text);
CREATE FUNCTION folded(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(\$1)';
CREATE INDEX by_name ON people (folded($name));
INSERT INTO people VALUES (1, 'Ada', 'Byron');
SQL
capture -c 'SELECT * FROM people'
expect consistent
