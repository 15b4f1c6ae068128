-- A key in an outer join's ON leaves two rows to choose from: that key's, and nulls.
\schema
CREATE TABLE courier (id int PRIMARY KEY, name text); INSERT INTO courier VALUES (1, 'Ann'), (2, 'Bob');
CREATE TABLE parcel (id int PRIMARY KEY, courier int); INSERT INTO parcel VALUES (1, 1), (2, 2);
CREATE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
\clients 1 1
SELECT c.name FROM parcel p LEFT JOIN courier c ON c.id = p.courier AND c.id = 1 LIMIT 1
SELECT string_agg(coalesce(c.name, '-'), '') FROM parcel p LEFT JOIN courier c ON c.id = p.courier AND c.id = 1
SELECT array_agg(top) FROM parcel p LEFT JOIN (SELECT max(id) AS top FROM courier) c ON top = p.courier
SELECT array_agg(shown(c.name) ORDER BY p.id) FROM parcel p LEFT JOIN courier c ON c.id = p.courier AND c.id = 1
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back
\expect quiet
\counts undecidable<=3
\again
\test
CREATE OR REPLACE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
\expect regressions
\counts mismatches=1
