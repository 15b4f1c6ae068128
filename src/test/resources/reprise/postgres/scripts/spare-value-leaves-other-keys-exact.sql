-- The duplicate is not the key that was drawn, so the failed insert is in no doubt.
\schema
CREATE TABLE person (id serial PRIMARY KEY, email text, value int CHECK (value > 0)); CREATE UNIQUE INDEX by_email ON person (lower(email));
\clients 1 1
INSERT INTO person (email) VALUES ('a')
INSERT INTO person (email) VALUES ('A')
\expect consistent 23505
\again
\test
DROP INDEX by_email; CREATE UNIQUE INDEX by_email ON person (email);
\expect regressions 23505
