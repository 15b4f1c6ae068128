-- A float that is taken out of a point, an array or a row is summed as any other is. The integers beside it stay exact.
\schema
CREATE TYPE geo AS (lat float8, floors int);
CREATE TABLE stop (id int PRIMARY KEY, place point, kg float8[], at geo, doc jsonb);
INSERT INTO stop SELECT i, point(x, 1), ARRAY[x], ROW(x, i)::geo, jsonb_build_object('v', x) FROM (VALUES (1, 0.1::float8), (2, 0.2), (3, 0.3)) v (i, x);
CREATE FUNCTION sites() RETURNS SETOF geo LANGUAGE sql STABLE AS 'SELECT (at).* FROM stop';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1';
\clients 1 1
SELECT sum(place[0]), avg(place[0]) FROM stop
SELECT sum(kg[1]) FROM stop
SELECT sum(v) FROM (SELECT unnest(kg) AS v FROM stop) s
SELECT json_build_object('s', sum((at).lat)) FROM stop
SELECT sum(lat)::text FROM sites()
SELECT sum(v)::text FROM stop, jsonb_to_record(doc) x (v float8)
SELECT sum(fee((at).floors)) FROM stop
\test
CREATE INDEX back ON stop (id DESC); CLUSTER stop USING back
\expect quiet
\counts undecidable=6
\again
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 2';
\expect regressions
\counts mismatches=1
