-- Without a superuser, generated values are computed anew. That refuses no replay, and an extension keeps its owner.
\with no-superuser
\schema
CREATE EXTENSION pgcrypto;
CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t)';
CREATE TABLE person (first text GENERATED ALWAYS AS (tidy(name)) STORED, id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED, name text);
CREATE TABLE constant (one int GENERATED ALWAYS AS (1) STORED); INSERT INTO constant DEFAULT VALUES; INSERT INTO person (id, name) VALUES (1, E' Ann\t');
CREATE OR REPLACE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(t))';
\clients 1 1
INSERT INTO person (id, name) VALUES (2, ' Bo')
SELECT id, twice, name, one FROM person, constant ORDER BY id
DROP EXTENSION pgcrypto
\expect consistent
