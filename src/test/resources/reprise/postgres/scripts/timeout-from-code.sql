-- A timeout counts that code has set.
\schema
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1
BEGIN
SELECT set_config('statement_timeout', (2 * 250)::text, true)
SELECT f()
COMMIT
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM pg_sleep(30)';
\expect inconclusive
\says
far past its client's statement_timeout of 500 ms
