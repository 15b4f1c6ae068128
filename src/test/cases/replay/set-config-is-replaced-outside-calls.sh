# The word set_config is replaced where it is no call: in a value of dynamic SQL that also calls the function, and as the name of a table
# with a list of three columns. On an unchanged server the replay gives `regressions`. Release 4776682 gave `consistent`.
# Right: `consistent`. Promises B2 and B3.
# Cause: reprise.checked (fences.sql) runs its replacement over the whole command, strings included, and DatabaseName.mayChangeUserByName
# does not ask whether the word names a relation.
. "$CASES_LIB"
servers
word=set_config
[ -z "${CONTROL:-}" ] || word=put_config
setup <<SQL
CREATE TABLE $word (id int PRIMARY KEY, name text, value text);
CREATE FUNCTION remember(scope text, note text) RETURNS text LANGUAGE plpgsql AS \$\$
DECLARE kept text;
BEGIN
  EXECUTE 'SELECT set_config(' || quote_literal(scope || '.note') || ', ' || quote_literal(note) || ', true)' INTO kept;
  RETURN kept;
END \$\$;
SQL
capture -c "SELECT remember('audit', 'ran $word(a, b, c) by hand')" -c "INSERT INTO $word (id, name, value) VALUES (1, 'a', 'b')"
! grep -q ERROR "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
expect consistent
