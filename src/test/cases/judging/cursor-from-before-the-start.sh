# An ORM's iterator holds a cursor as the capture starts. Its session writes while it iterates, and after.
# Right: only the requests that use that cursor are undecidable, and a change to what the session writes is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"; . "${CASES_LIB%/*}/_verdicts.sh"
servers; setup <<'SQL'
CREATE TABLE line (id int PRIMARY KEY, units int);
CREATE FUNCTION next_of(c refcursor) RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END$$;
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2;
SQL
clients <<'PY'
run(a, 'DECLARE "Iterator" NO SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 9)')
start()
run(a, 'FETCH FORWARD 2 FROM "Iterator"', 'INSERT INTO line VALUES (1, 10)', """SELECT next_of('Iterator')""", 'CLOSE "Iterator"', 'SELECT twice(4)')
run(b, 'SELECT units FROM line WHERE id = 1')
PY
passes
jq -e '.undecidable == 3' "$W/run.json" >/dev/null || fail "other requests than the cursor's three are undecidable"
caught -c 'ALTER TABLE line ADD CHECK (units < 10)'
caught -c 'CREATE OR REPLACE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
