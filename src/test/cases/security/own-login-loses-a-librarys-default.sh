# A user has plpgsql.variable_conflict as its default in the database. Its routine fails as ambiguous on an unchanged server, and the verdict is `regressions`.
# Right: `consistent`. Promise B3.
# Cause: the session logs in as itself and asks for the default at start-up. The server accepts that until the library loads, and then drops it with a warning.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE TABLE t (id int); INSERT INTO t VALUES (1); GRANT ALL ON t TO clerk;
CREATE FUNCTION f(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM t); END $$;
SQL
whose='ROLE clerk IN DATABASE app'; [ -z "${CONTROL:-}" ] || whose='DATABASE app'
setup -c "ALTER $whose SET plpgsql.variable_conflict = use_column"
cluster; GW=${GW/postgres@/clerk@}
capture -c 'SELECT f(2)'
expect consistent
