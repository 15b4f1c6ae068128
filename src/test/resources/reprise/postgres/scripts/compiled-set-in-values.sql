-- An extension's set-returning function in VALUES proposes several rows, though only one is added here. Its random default is not the first one's.
\with row-changes
\schema
CREATE EXTENSION hstore;
CREATE TABLE label (word text PRIMARY KEY, token uuid DEFAULT gen_random_uuid()); INSERT INTO label (word) VALUES ('a'), ('b');
CREATE FUNCTION shown(word text) RETURNS text LANGUAGE sql AS 'SELECT word';
\clients 1 1
SELECT shown('a')
INSERT INTO label (word) VALUES (skeys('a=>1, b=>2, c=>3')) ON CONFLICT DO NOTHING
SELECT * FROM label WHERE word = 'c'
\expect quiet
\counts undecidable<=1
\again
\test
CREATE OR REPLACE FUNCTION shown(word text) RETURNS text LANGUAGE sql AS 'SELECT upper(word)'
\expect regressions
\counts mismatches=1
