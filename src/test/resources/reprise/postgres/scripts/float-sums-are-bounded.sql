-- Rounding excuses a sum of floats only as far as the order of its rows can move it.
\schema
CREATE FUNCTION billed(kg float8) RETURNS float8 LANGUAGE sql AS 'SELECT kg';
CREATE FUNCTION counted(id int) RETURNS int LANGUAGE sql AS 'SELECT id';
CREATE TABLE parcel (id int PRIMARY KEY, town int, kg float8, swing float8);
INSERT INTO parcel SELECT i, i % 3, 1.0 / i, CASE i WHEN 1 THEN 1e17 WHEN 2 THEN -1e17 ELSE 1 END
  FROM generate_series(1, 200) i;
\clients 1 1
SELECT sum(billed(kg)) FROM parcel
SELECT town, avg(billed(kg)) AS mean, sum(kg) FROM parcel GROUP BY town ORDER BY mean
SELECT coalesce(sum(billed(kg)::real) FILTER (WHERE town = 1), 0) total FROM parcel
SELECT round(100 * sum(billed(kg))::numeric / -7, 2), sum(kg), clock_timestamp() FROM parcel
SELECT (sum(counted(id)) / 7)::float8, sum(kg) FROM parcel
SELECT sum(billed(swing)) FROM parcel
SELECT 1 / sum(swing + 1e-3), sum(kg) FILTER (WHERE id < 0) FROM parcel
SELECT sum(billed(kg) * random()) FROM parcel
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back
\expect quiet
\counts undecidable<=8
\again
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back;
CREATE OR REPLACE FUNCTION billed(kg float8) RETURNS float8 LANGUAGE sql AS 'SELECT kg * 1.01';
CREATE OR REPLACE FUNCTION counted(id int) RETURNS int LANGUAGE sql AS 'SELECT id + 1'
\expect regressions
\counts mismatches=5 undecidable=3
