# A query sets a tenant with set_config('app.tenant'::text, ...), or updates a column that is called `names`, and then stores a name with an accent. Neither can
# change how text is read, but the capture gets a gap. Right: a complete capture, and `consistent`. Promise: B1, and the listed gaps.
# Cause: SimpleQuery.setsComputedName takes a constant with a cast for a computed name, and Hazards.READING_SETTINGS finds "SET names" in an UPDATE, in a routine too.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE people (id int PRIMARY KEY, names text); INSERT INTO people VALUES (1, 'Ann')" \
  -c "CREATE FUNCTION rename(text) RETURNS void LANGUAGE sql AS 'UPDATE people SET names = \$1 WHERE id = 1'"
name=Zoë; [ -z "${CONTROL:-}" ] || name=Zoe
export PGCLIENTENCODING=UTF8
capture -c "SELECT set_config('app.tenant'::text, '7', true); INSERT INTO people VALUES (2, '$name')" \
  -c "UPDATE people SET names = 'Bo' WHERE id = 1; INSERT INTO people VALUES (3, '$name')" \
  -c "SELECT rename('Cy'); INSERT INTO people VALUES (4, '$name')"
expect consistent
