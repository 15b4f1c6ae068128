-- A job past the gateways moves a row to an archive. What a client had stored in it is compared first.
\with row-changes
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE inbox (id int PRIMARY KEY, cents int); CREATE TABLE archive (LIKE inbox INCLUDING ALL);
INSERT INTO inbox VALUES (0, 0);
\clients 1 1
INSERT INTO inbox VALUES (1, price(10))
@direct WITH moved AS (DELETE FROM inbox RETURNING *) INSERT INTO archive TABLE moved
TABLE archive
\expect inconclusive
\says
2 parts are untested and not accepted (such as the writes to public.
\again
\accept
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\shows
deleted it, public.inbox (id = 1) had cents = 30 for production's 20
