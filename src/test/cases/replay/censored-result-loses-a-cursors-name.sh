# A function opens an unnamed cursor on a table with a column named column_options, and the client fetches from it. In the replay the FETCH fails with 34000,
# and an unchanged server gives `regressions`. Right: `consistent`. Promise: B2, B3. CONTROL=1 names the column otherwise.
# Cause: raw/Exposure takes that word for information_schema's view and drops the result's sample, in which replay/UnnamedPortals.returnedBy looks for the name.
# A name behind the first 2 KiB of a result is lost too. The mismatch itself is that of excused-error-fails-its-commit.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
column=$(when column_options layout)
setup <<SQL
CREATE TABLE grid (id int PRIMARY KEY, $column text); INSERT INTO grid VALUES (1, 'wide');
CREATE FUNCTION grids() RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT id, $column FROM grid ORDER BY id; RETURN c; END';
SQL
clients <<'PY'
run(a, 'SELECT grids()')
start()
run(a, 'BEGIN')
name, = a.execute('SELECT grids()').fetchone()
run(a, f'FETCH ALL FROM "{name}"', 'COMMIT')
PY
expect consistent
