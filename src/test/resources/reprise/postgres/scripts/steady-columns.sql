-- A clock, or a tainted value, in one column excuses no other. The last read's rows are in doubt.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, kg int, seen timestamptz); INSERT INTO parcel VALUES (1, 1), (2, 2);
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT kg * 2';
\clients 1 1
UPDATE parcel SET seen = clock_timestamp()
SELECT price(kg), clock_timestamp() FROM parcel
SELECT *, price(kg) FROM parcel WHERE id = 1
SELECT seen FROM parcel WHERE price(kg) < 3
SELECT kg, seen, clock_timestamp() FROM parcel
SELECT price(kg) FROM parcel WHERE seen < clock_timestamp()
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT kg * 200'
\expect regressions
\counts mismatches=3 undecidable=2
