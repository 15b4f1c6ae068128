# A routine builds dynamic SQL from a column that has a collation of its own. After a harmless new index each call fails in the replay with
# 42P22, "could not determine which collation to use for string comparison", and the verdict is `regressions`.
# Right: `consistent`. Promises B2 and B3.
# Cause: the variables of reprise.runs (fences.sql) take its argument's collation, so `piece = closer` compares "C" with the column's.
. "$CASES_LIB"
servers
collation=de-x-icu
[ -z "${CONTROL:-}" ] || collation=default
setup <<SQL
CREATE TABLE customer (id int PRIMARY KEY, name text COLLATE "$collation");
INSERT INTO customer VALUES (1, 'Ada');
CREATE FUNCTION namesakes(source text, who text) RETURNS bigint LANGUAGE plpgsql AS \$\$
DECLARE n bigint;
BEGIN
  EXECUTE format('SELECT count(*) FROM %I WHERE name = %L', source, who) INTO n;
  RETURN n;
END \$\$;
SQL
capture -c "SELECT namesakes('customer', name) FROM customer"
[ "$(cat "$W/client.out")" = 1 ] || fail "set-up: $(cat "$W/client.out")"
change -c 'CREATE INDEX ON customer (name)'
expect consistent
