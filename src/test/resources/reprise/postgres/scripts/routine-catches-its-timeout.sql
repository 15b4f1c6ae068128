-- A routine catches its client's statement_timeout, which a replay does not set.
\schema
CREATE TABLE tariff (cents int);
INSERT INTO tariff VALUES (5);
CREATE FUNCTION slow() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(3.5); RETURN 'done'; EXCEPTION WHEN query_canceled THEN RETURN 'late'; END $$;
CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
\clients 1 1
SET statement_timeout = 3000
SELECT slow()
RESET statement_timeout
SELECT shown(cents) FROM tariff
\expect quiet
\counts undecidable=1
\again
\test
CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
\expect regressions
