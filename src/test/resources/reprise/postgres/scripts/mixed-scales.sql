-- A choice between numbers with different scales gives equal values that look different. Only the columns that merge those are in doubt.
\schema
CREATE TABLE invoice (id int PRIMARY KEY, n int, off numeric(10, 2), code char(3)); CREATE TABLE summary (top text);
INSERT INTO invoice VALUES (1, 0, 0, 'x'), (2, 0, 0, 'x'), (3, NULL, NULL, NULL);
CREATE FUNCTION net(d numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT coalesce(d, 0)';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1';
\clients 1 1
SELECT coalesce(off, 0), count(*) FROM invoice GROUP BY 1
SELECT DISTINCT coalesce(n, 0.0) FROM invoice
SELECT min(greatest(off, 0)), sum(fee(id)) FROM invoice
SELECT max(CASE WHEN off IS NULL THEN 0 ELSE off END) FROM invoice
SELECT max(net(off)) FROM invoice
SELECT DISTINCT coalesce(code, 'x') FROM invoice
SELECT coalesce(off, 0.00), sum(fee(id)) FROM invoice GROUP BY 1
INSERT INTO summary SELECT max(coalesce(off, 0)) FROM invoice
SELECT * FROM summary
\test
CREATE INDEX back ON invoice (id DESC); CLUSTER invoice USING back
\expect quiet
\counts undecidable=7 final_state="different"
\again
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 2';
\expect regressions
\counts mismatches=2
