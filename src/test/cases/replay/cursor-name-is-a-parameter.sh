# A function returns an unnamed cursor, and the client passes its name to another function as a parameter. The replay's cursor has another number,
# so that call fails with 34000, and an unchanged server gives `regressions`. Right: no mismatch. Promise: B3. CONTROL=1 puts the name in a FETCH instead.
# Cause: replay/UnnamedPortals.translate replaces names in a statement's text, and not in its arguments.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE FUNCTION parcels() RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; RETURN c; END';
CREATE FUNCTION next_of(c refcursor) RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END';
SQL
clients <<'PY'
run(a, 'SELECT parcels()')
start()
run(a, 'BEGIN')
name, = a.execute('SELECT parcels()').fetchone()
a.execute('SELECT next_of(%s)', [name]) if TRIGGER else run(a, f'FETCH 1 FROM "{name}"')
run(a, 'COMMIT')
PY
no_false_alarm 0
