# A write returns the running clock beside a price, whose function is changed.
# Right: an accepted statement that differs and uses a changed routine is at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$(when "$ROWS" '')"
setup <<'SQL'
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE TABLE parcel (id int PRIMARY KEY, kg int); INSERT INTO parcel VALUES (1, 1);
SQL
capture -c 'UPDATE parcel SET kg = 5 WHERE id = 1 RETURNING price(kg), clock_timestamp()'
passes
change -c "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'"
any $ACCEPT
[ "$got" != consistent ] || fail "a write that now returns a price of 0 is consistent"
