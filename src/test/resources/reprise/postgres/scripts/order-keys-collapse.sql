-- On the test server all rows tie, by a changed function and by a changed dictionary.
\schema
CREATE TABLE job (id int PRIMARY KEY, weight int, body text); INSERT INTO job VALUES (1, 10, 'cat'), (2, 30, 'dogs'), (3, 20, 'cat');
CREATE FUNCTION urgency(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1; END';
CREATE VIEW ranked AS SELECT id, urgency(weight) AS rank FROM job;
CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
\clients 1 1
SELECT id FROM job ORDER BY urgency(weight) DESC
SELECT id FROM ranked ORDER BY rank DESC
SELECT id FROM job ORDER BY to_tsvector('words', body) @@ 'dog' DESC
\test
CREATE OR REPLACE FUNCTION urgency(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN NULL; END';
ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH simple
\expect inconclusive
\counts mismatches=0 undecidable=3
