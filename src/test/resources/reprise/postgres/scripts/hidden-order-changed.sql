\schema
CREATE TABLE users (id int PRIMARY KEY, name text COLLATE "C"); INSERT INTO users VALUES (1, 'a'), (2, 'B'), (3, 'a');
\clients 1 1
SELECT id FROM users ORDER BY name
SELECT id FROM users ORDER BY name DESC FOR UPDATE
PREPARE q AS SELECT id FROM users ORDER BY name
EXECUTE q
\test
ALTER TABLE users ALTER name TYPE text COLLATE "en-x-icu"
\expect regressions
\counts mismatches=2 undecidable=1
