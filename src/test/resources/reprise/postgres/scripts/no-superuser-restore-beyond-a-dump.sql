-- Without a superuser, generated values are computed anew. That refuses no replay, and hides no change. The rest needs none.
\with no-superuser
\schema
CREATE EXTENSION pgcrypto; CREATE EXTENSION citext VERSION '1.4'; CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t)';
CREATE TABLE person (first text GENERATED ALWAYS AS (tidy(name)) STORED, id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, name text);
CREATE TABLE constant (one int GENERATED ALWAYS AS (1) STORED); INSERT INTO constant DEFAULT VALUES; INSERT INTO person (id, name) VALUES (1, E' Ann\t');
CREATE OR REPLACE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(t))';
CREATE TABLE box (id int); CREATE INDEX unbuilt ON box (id); RESET ROLE;
UPDATE pg_index SET indisvalid = false, indisready = false WHERE indrelid = 'box'::regclass;
\clients 1 1
INSERT INTO person (id, name) VALUES (2, ' Bo')
SELECT id, twice, name, one FROM person, constant ORDER BY id
DROP EXTENSION pgcrypto
DROP INDEX unbuilt
SELECT to_regproc('citext_hash_extended') IS NULL
SELECT fee()
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=1
\again
\expect consistent
