# Right: `consistent`. Queries wait in their STABLE functions for a migration that also changes rows, and then see the rows from before it. A changed function beside them is still a regression.
# Takes: plain use: ALTER TABLE and UPDATE in one transaction, beside reads of that table through functions.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE rate (id int PRIMARY KEY, cents int);
CREATE TABLE parcel (id int PRIMARY KEY, zone int);
INSERT INTO rate VALUES (1, 10); INSERT INTO parcel VALUES (1, 1);
CREATE FUNCTION taxed(cents int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT cents * 2';
CREATE FUNCTION price(zone int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT taxed(cents) FROM rate WHERE id = zone); END';
CREATE VIEW bill AS SELECT id, price(zone) AS cents FROM parcel;
SQL
clients <<'PY'
start()
c, d = login('postgres'), login('postgres')
run(a, 'BEGIN', 'ALTER TABLE rate ADD note text', 'UPDATE rate SET cents = 20')
readers = [behind(b, 'SELECT price(1)'), behind(c, 'BEGIN', 'SELECT * FROM bill', 'SELECT * FROM bill', 'COMMIT')]
run(d, 'INSERT INTO parcel VALUES (2, 1)')
run(a, 'COMMIT')
for reader in readers: reader.join()
assert b.fetchone() == (20,)
PY
expect consistent
change -c "CREATE OR REPLACE FUNCTION taxed(cents int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT cents * 3'"
expect regressions
