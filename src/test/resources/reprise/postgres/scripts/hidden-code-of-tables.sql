-- What a table runs beside its checks and triggers keeps its order: an index's predicate, an exclusion constraint, a partition key and an index that is dropped again.
\schema
CREATE TABLE seen (place text); CREATE TABLE alias (code text PRIMARY KEY, means text);
CREATE FUNCTION note(place text) RETURNS bool LANGUAGE sql AS 'INSERT INTO public.seen VALUES (place) RETURNING true';
CREATE FUNCTION noted(place text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.note(place); END';
CREATE FUNCTION meaning(word text) RETURNS text IMMUTABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN coalesce((SELECT means FROM public.alias WHERE code = word), word); END';
CREATE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n';
CREATE TABLE partial (place text); CREATE INDEX ON partial (place) WHERE noted(place);
CREATE TABLE exclusive (place text, EXCLUDE ((noted(place)) WITH =));
CREATE TABLE divided (place text) PARTITION BY LIST (noted(place)); CREATE TABLE divided_true PARTITION OF divided FOR VALUES IN (true);
CREATE TABLE passing (place text);
CREATE TABLE tag (word text); CREATE UNIQUE INDEX ON tag (meaning(word));
\clients 1 1
@reader SELECT 1
INSERT INTO tag VALUES ('a')
CREATE INDEX brief ON passing (noted(place))
SELECT pg_sleep(0.3)
INSERT INTO partial VALUES ('partial')
@reader SELECT shown(count(*)) FROM seen
SELECT pg_sleep(0.3)
INSERT INTO exclusive VALUES ('exclusive')
@reader SELECT count(*) FROM seen
SELECT pg_sleep(0.3)
INSERT INTO divided VALUES ('divided')
@reader SELECT count(*) FROM seen
SELECT pg_sleep(0.3)
INSERT INTO passing VALUES ('passing')
@reader SELECT count(*) FROM seen
SELECT pg_sleep(0.3)
INSERT INTO alias VALUES ('b', 'a')
@reader INSERT INTO tag VALUES ('b') ON CONFLICT DO NOTHING
DROP INDEX brief
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n + 1'
\expect regressions
\counts mismatches=1
