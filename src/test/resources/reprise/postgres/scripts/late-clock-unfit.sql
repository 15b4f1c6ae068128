-- A replay's clock gives values that do not fit. The transactions go on, and their other rows stay exact.
\schema
CREATE FUNCTION late() RETURNS bool LANGUAGE sql AS $$ SELECT clock_timestamp() > now() + '4 s' $$;
CREATE TABLE fare (id int PRIMARY KEY, cents int NOT NULL); CREATE TABLE rate (n int); CREATE TABLE paid (id int PRIMARY KEY, cents int);
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE FUNCTION go_west() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF late() THEN EXECUTE 'SET TIME ZONE ' || quote_literal('America/Lima'); END IF; END $$;
\clients 1 1
BEGIN
INSERT INTO fare VALUES (1, (SELECT 5 WHERE NOT late()))
INSERT INTO rate VALUES (1 / (NOT late())::int)
INSERT INTO paid VALUES (1, fee(1))
COMMIT
TABLE paid
SELECT go_west()
SELECT timestamptz '2020-01-01 00:00Z'::text
SELECT pg_sleep(4)
\expect quiet
\counts undecidable=3 final_state="different"
\again
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 3';
\expect regressions
\counts mismatches=1
