-- A site's objects in pg_catalog, and its edits of what the server and extensions came with, which no dump has.
\with same-version
\schema
CREATE EXTENSION unaccent; ALTER FUNCTION unaccent(text) IMMUTABLE;
CREATE FUNCTION pg_catalog.nvl(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, $2)';
CREATE OPERATOR pg_catalog.<|> (FUNCTION = nvl, LEFTARG = int, RIGHTARG = int);
CREATE FUNCTION pg_catalog.glue(a text, b text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN concat(a, b); END';
CREATE AGGREGATE pg_catalog.product(int) (SFUNC = int4mul, STYPE = int, INITCOND = 1);
CREATE TYPE size AS ENUM ('s', 'l'); CREATE FUNCTION pg_catalog.grams(size) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 5';
ALTER TEXT SEARCH CONFIGURATION french ALTER MAPPING FOR hword, hword_part, word WITH unaccent, french_stem;
ALTER TEXT SEARCH CONFIGURATION simple DROP MAPPING FOR uint; ALTER TEXT SEARCH DICTIONARY english_stem (StopWords);
UPDATE pg_cast SET castcontext = 'a' WHERE castsource = 'int'::regtype AND casttarget = 'bool'::regtype;
CREATE TABLE place (id int PRIMARY KEY CHECK (nvl(id, 0) > 0), name text, open bool); CREATE INDEX ON place (unaccent(name));
INSERT INTO place VALUES (1, U&'h\00F4tel'); CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
CREATE EXTENSION citext VERSION '1.4';
\clients 1 1
SELECT id FROM place WHERE to_tsvector('french', name) @@ to_tsquery('french', 'hotel')
SELECT to_tsvector('simple', 'room 12'), to_tsvector('english', 'the room'), id <|> 2, grams('s') FROM place
UPDATE place SET open = 1 WHERE id = 1
SELECT to_regproc('citext_hash_extended') IS NULL
SELECT glue('a', 'b'), product(id) FROM place
SELECT fee()
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=1
\again
\expect consistent
