\schema
CREATE TABLE users (id int PRIMARY KEY, name text COLLATE "C"); INSERT INTO users VALUES (1, 'a'), (2, 'B'), (3, 'a');
CREATE FUNCTION listed() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM users ORDER BY name; END';
\clients 1 1
SELECT id FROM users ORDER BY name
SELECT id FROM users ORDER BY name DESC FOR UPDATE
PREPARE q AS SELECT id FROM users ORDER BY name
EXECUTE q
SELECT * FROM listed()
\test
ALTER TABLE users ALTER name TYPE text COLLATE "en-x-icu"
\expect regressions
\counts mismatches=2 undecidable=2
