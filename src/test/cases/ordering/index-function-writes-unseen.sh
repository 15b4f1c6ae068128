# Right: a read of a table that an index's function writes keeps its order, also without row changes.
# Takes: rare SQL: an index on a function that is declared IMMUTABLE, and writes through another.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$(when '' "$ROWS")"
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, code text); CREATE TABLE seen (code text);
CREATE FUNCTION note(code text) RETURNS text LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (code); RETURN lower(code); END';
CREATE FUNCTION folded(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.note(code); END';
CREATE INDEX ON parcel (folded(code));
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
b.execute("SELECT 1")
a.execute("SELECT pg_sleep(2)")
a.execute("INSERT INTO parcel VALUES (1, 'A')")
b.execute("SELECT count(*) FROM seen")
PY
stop; unchanged
