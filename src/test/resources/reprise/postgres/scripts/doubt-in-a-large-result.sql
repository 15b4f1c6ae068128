-- The columns that are in no doubt are compared in all rows, however many or large.
\schema
CREATE FUNCTION fee(id int) RETURNS int LANGUAGE sql AS 'SELECT id';
CREATE TABLE parcel AS SELECT id FROM generate_series(1, 500) id; ALTER TABLE parcel ADD PRIMARY KEY (id);
\clients 1 1
SELECT id, clock_timestamp(), fee(id), NULL FROM parcel ORDER BY id
SELECT random(), id, fee(id) FROM parcel
SELECT repeat('x', 3000000), fee(id), random(), '' FROM parcel WHERE id = 490
SELECT fee(id), random() FROM parcel WHERE id < 490
\accept
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION fee(id int) RETURNS int LANGUAGE sql
  AS 'SELECT CASE id WHEN 490 THEN 491 WHEN 491 THEN 490 ELSE id END'
\expect regressions
\counts mismatches=3 undecidable=1
