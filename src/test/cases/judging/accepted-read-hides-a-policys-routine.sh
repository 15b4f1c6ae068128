# A read of a table with row security is in doubt. The policy's function is changed.
# Right: an accepted statement that differs and uses a changed routine is at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
q "$SERVER" -c 'CREATE ROLE clerk LOGIN'
setup <<'SQL'
CREATE ROLE clerk LOGIN;
CREATE FUNCTION tenant() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1';
CREATE TABLE parcel (id int PRIMARY KEY, owner int);
INSERT INTO parcel SELECT i, i % 2 FROM generate_series(1, 999) i;
ALTER TABLE parcel ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON parcel USING (owner = tenant());
GRANT SELECT ON parcel TO clerk;
SQL
capture -c '\c - clerk' -c "SELECT id, owner FROM parcel $(when '' 'WHERE owner = tenant()') ORDER BY random() LIMIT 5"
passes
change -c "CREATE OR REPLACE FUNCTION tenant() RETURNS int LANGUAGE sql STABLE AS 'SELECT 0'"
any $ACCEPT
[ "$got" != consistent ] || fail "a read that now gives only another tenant's rows is consistent"
