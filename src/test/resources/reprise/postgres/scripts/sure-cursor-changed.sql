-- A cursor in a total order, and SKIP LOCKED with nobody else there, leave nothing to chance.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, kg int); INSERT INTO parcel SELECT g, g FROM generate_series(1, 20) g;
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
\clients 1 1
BEGIN
DECLARE sorted CURSOR FOR SELECT id, price(kg) FROM parcel ORDER BY id
DECLARE unsorted CURSOR FOR SELECT id, price(kg) FROM parcel
FETCH 10 FROM sorted
FETCH 10 FROM unsorted
SELECT price(kg) FROM parcel ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
COMMIT
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 200'
\expect regressions
\counts mismatches=2 undecidable=1
