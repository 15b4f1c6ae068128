\schema
CREATE TABLE users (id int PRIMARY KEY, name text COLLATE "C"); INSERT INTO users VALUES (1, 'a'), (2, 'B');
\clients 1 1
SELECT "users".* FROM "users" ORDER BY "users"."name" ASC
\test
ALTER TABLE users ALTER name TYPE text COLLATE "en-x-icu"
\expect regressions
