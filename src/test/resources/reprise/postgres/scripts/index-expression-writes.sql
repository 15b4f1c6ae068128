-- An index's function writes to another table. Reads of that table keep their order.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, code text); CREATE TABLE seen (code text, n int);
CREATE FUNCTION note(code text) RETURNS text LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (code, 1); RETURN lower(code); END';
CREATE FUNCTION folded(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.note(code); END';
CREATE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n';
CREATE INDEX ON parcel (folded(code));
\clients 1 1
@reader SELECT 1
SELECT pg_sleep(0.5)
INSERT INTO parcel VALUES (1, 'A')
@reader SELECT shown(count(*)) FROM seen WHERE code = 'A'
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n + 1'
\expect regressions
\counts mismatches=1
