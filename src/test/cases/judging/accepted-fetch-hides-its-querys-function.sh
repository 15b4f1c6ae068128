# A cursor with no fixed order is read in batches. A function in its query is changed.
# Right: an accepted statement that differs and uses a changed routine is at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE TABLE parcel (id int PRIMARY KEY, kg int) WITH (autovacuum_enabled = off);
INSERT INTO parcel SELECT i, i FROM generate_series(1, 1000) i;
DELETE FROM parcel WHERE id < 500; VACUUM parcel;
SQL
query='SELECT id, price(kg) FROM parcel'
capture -c 'INSERT INTO parcel VALUES (2001, 7)' -c BEGIN -c "DECLARE c CURSOR FOR $query" \
  -c "$(when 'FETCH 10 FROM c' "SELECT * FROM ($query LIMIT 10) first")" -c COMMIT
passes
[ -n "$ACCEPT" ] || fail "set-up: the replay chose production's rows"
change -c "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'"
any $ACCEPT
[ "$got" != consistent ] || fail "a cursor that now gives 0 for every price is consistent"
