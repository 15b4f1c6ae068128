-- A view's column called xmin is not a table's. The view's is compared, and the table's is in doubt unless it is only a row's version.
\schema
CREATE TABLE tile (id int PRIMARY KEY, xmin_ float8); INSERT INTO tile VALUES (1, 0.5);
CREATE VIEW bounds AS SELECT id, xmin_ AS xmin FROM tile;
\clients 1 1
SELECT id, xmin::text || '' FROM tile WHERE id = 1
SELECT id, xmin FROM tile WHERE id = 1
SELECT id, xmin FROM bounds WHERE id = 1
\expect inconclusive
\counts mismatches=0 undecidable=1
\says
undecidable
