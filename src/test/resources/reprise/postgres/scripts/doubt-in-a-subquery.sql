-- A doubt in a view, a subquery or an aggregate covers only the columns that it reaches.
\schema
CREATE FUNCTION fee(id int) RETURNS int LANGUAGE sql AS 'SELECT id';
CREATE TABLE parcel (id int PRIMARY KEY, town int, kg float8);
INSERT INTO parcel SELECT i, i % 2, 1.0 / i FROM generate_series(1, 20) i;
CREATE VIEW quote AS SELECT id, fee(id), clock_timestamp() AS at FROM parcel;
\clients 1 1
SELECT at, fee FROM quote
SELECT fee FROM quote ORDER BY random()
WITH q AS (SELECT random() AS r, fee(id) FROM parcel) SELECT fee + 1, r FROM q
SELECT fee(1), random() UNION ALL SELECT 2, 0
SELECT town, sum(fee(id)), string_agg(id::text, ''), sum(kg) FROM parcel GROUP BY town ORDER BY 4
SELECT fee FROM (SELECT fee, random() AS r FROM quote) q WHERE r < 0.5
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back
\expect quiet
\counts undecidable<=6
\again
\test
CREATE OR REPLACE FUNCTION fee(id int) RETURNS int LANGUAGE sql AS 'SELECT -id'
\expect regressions
\counts mismatches=5 undecidable=1
