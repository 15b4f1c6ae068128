-- A domain has its base type's doubts, a function those of its result's type, and a name those of all that it may mean.
\schema
CREATE DOMAIN weight AS numeric; CREATE DOMAIN cargo AS weight; CREATE DOMAIN span AS interval; CREATE DOMAIN cents AS numeric(9, 2);
CREATE TABLE stop (id int PRIMARY KEY, kg cargo, wait span, toll cents, lat numeric(9, 6), at point);
INSERT INTO stop SELECT i, CASE WHEN i < 50 THEN 2.5 ELSE 2.50 END, CASE WHEN i < 50 THEN interval '1 day' ELSE '24 hours' END, i % 3, i / 7.0, point(i, i * i) FROM generate_series(1, 99) i;
CREATE FUNCTION share(int) RETURNS float8 LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1e9 / $1 / 7; END';
CREATE FUNCTION kg_of(int) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT kg FROM stop WHERE id = $1';
CREATE SCHEMA util; CREATE FUNCTION util.statement_timestamp(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION util.version(text) RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1
SELECT kg, count(*) FROM stop GROUP BY kg
SELECT max(wait) FROM stop
SELECT DISTINCT kg_of(id) FROM stop
SELECT sum(6371 * acos(cos(radians(lat)))), avg(sin(id)) FROM stop
SELECT sum(at <-> '(0.1,0.2)'), sum(|/ id), sum(id ^ 7.0::real) FROM stop
SELECT sum(share(id))::text FROM stop
SELECT statement_timestamp()
SELECT version()
SELECT max(toll), util.statement_timestamp(1), util.version('') FROM stop
\test
CREATE INDEX back ON stop (id DESC); CLUSTER stop USING back
\expect quiet
\counts undecidable<=8
\again
\test
CREATE OR REPLACE FUNCTION util.statement_timestamp(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
\expect regressions
\counts mismatches=1
