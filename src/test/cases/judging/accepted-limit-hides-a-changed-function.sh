# A list has a LIMIT and no fixed order, on over 10,000 rows. A function that it shows is changed.
# Right: an accepted statement that differs and uses a changed routine is at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT \$1 * 2';
CREATE TABLE parcel (id int PRIMARY KEY, kg int) WITH (autovacuum_enabled = off);
INSERT INTO parcel SELECT i, i FROM generate_series(1, $(when 12000 2000)) i;
DELETE FROM parcel WHERE id < 500; VACUUM parcel;
SQL
capture -c 'INSERT INTO parcel VALUES (20001, 7)' -c 'SELECT id, price(kg) FROM parcel LIMIT 10'
passes
[ -n "$ACCEPT" ] || fail "set-up: the replay chose production's rows"
change -c "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'"
any $ACCEPT
[ "$got" != consistent ] || fail "a list that now shows 0 for every price is consistent"
