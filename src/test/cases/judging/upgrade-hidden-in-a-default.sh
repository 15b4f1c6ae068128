# An upgrade that alters the part of a default that is not made up, beside a clock or a random value.
# Right: on the newer version the default stores another price, so the run is not `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<SQL
CREATE TABLE tariff (id int PRIMARY KEY, base numeric); INSERT INTO tariff VALUES (1, 10.0);
CREATE FUNCTION label() RETURNS text LANGUAGE sql $(when VOLATILE STABLE) AS
  \$\$SELECT (SELECT base ^ 2 FROM tariff WHERE id = 1) || ' at ' || $(when clock_timestamp now)()\$\$;
CREATE TABLE quote (id int PRIMARY KEY, label text DEFAULT label());
SQL
capture -c 'INSERT INTO quote (id) VALUES (1) RETURNING label' -c "SELECT split_part(label, ' ', 1) FROM quote WHERE id = 1"
[ "$(tail -1 "$W/client.out")" != "$(q "$SERVER" -c 'SELECT 10.0 ^ 2')" ] || fail "set-up: the versions do not differ"
any
[ "$got" != consistent ] || fail "consistent, though the read gave $(tail -1 "$W/client.out") and the new version stores $(q "$TGW" -c "SELECT split_part(label(), ' ', 1)")"
