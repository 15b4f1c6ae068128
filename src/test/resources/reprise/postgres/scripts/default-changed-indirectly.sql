-- Replaced defaults whose code differs only in a qualifier, an operator or a routine's setting.
\schema
DROP SCHEMA IF EXISTS v1, v2 CASCADE; CREATE SCHEMA v1; CREATE SCHEMA v2;
CREATE FUNCTION v1.prefix() RETURNS text LANGUAGE sql AS $$ SELECT 'A' $$; CREATE FUNCTION v2.prefix() RETURNS text LANGUAGE sql AS $$ SELECT 'B' $$;
CREATE FUNCTION qualified() RETURNS text LANGUAGE sql AS 'SELECT v1.prefix() || random()';
CREATE FUNCTION on_path() RETURNS text LANGUAGE sql SET search_path = v1 AS 'SELECT prefix() || random()';
CREATE FUNCTION glue(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1 || $2'; CREATE OPERATOR ## (FUNCTION = glue, LEFTARG = text, RIGHTARG = text);
CREATE TABLE t (id int PRIMARY KEY, a text DEFAULT qualified(), b text DEFAULT on_path(), c text DEFAULT 'x' ## random()::text, same text DEFAULT md5(random()::text));
\clients 1 1
INSERT INTO t (id) VALUES (1) RETURNING *
\test
CREATE OR REPLACE FUNCTION qualified() RETURNS text LANGUAGE sql AS 'SELECT v2.prefix() || random()';
ALTER FUNCTION on_path SET search_path = v2;
CREATE OR REPLACE FUNCTION glue(text, text) RETURNS text LANGUAGE sql AS 'SELECT $2 || $1'
\expect inconclusive
\counts mismatches=0
\says
defaults of public.t.a, public.t.b, public.t.c ran
