-- The stale view makes the read undecidable, and accepting it must not hide the changed function.
\with control
\schema
CREATE TABLE stock AS SELECT 1 AS n;
CREATE MATERIALIZED VIEW stale AS TABLE stock;
UPDATE stock SET n = 2;
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 1 1
SELECT price(n) FROM stale
\accept
\expect consistent
\again
\accept
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT 9';
\expect regressions
