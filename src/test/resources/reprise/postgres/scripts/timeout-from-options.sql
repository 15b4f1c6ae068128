-- RESET goes back to the timeout of the start-up packet.
\schema
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1 options=--statement-timeout=500
SET statement_timeout = 0
RESET ALL
SELECT f()
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM pg_sleep(30)';
\expect inconclusive
\says
far past its client's statement_timeout of 500 ms
