-- Another search path leads to a view in which all rows tie, as they did not in production.
\servers
CREATE ROLE traveller LOGIN PASSWORD 'x'
\schema
CREATE TABLE e (id int PRIMARY KEY); INSERT INTO e VALUES (1), (2);
CREATE SCHEMA flat; CREATE VIEW ranks AS SELECT id, -id AS rank FROM e; CREATE VIEW flat.ranks AS SELECT id, 0 AS rank FROM e;
GRANT USAGE ON SCHEMA public, flat TO traveller; GRANT SELECT ON ranks, flat.ranks TO traveller;
\clients 1 1 user=traveller password=x
SELECT id FROM ranks ORDER BY rank
\test
ALTER ROLE traveller SET search_path = flat
\expect inconclusive
\counts mismatches=0 undecidable=1
