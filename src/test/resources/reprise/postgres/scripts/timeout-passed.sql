-- The client's timeout is followed through savepoints and rollbacks.
\schema
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1
SET statement_timeout = '0.5s'
BEGIN
SET statement_timeout = 0
ROLLBACK
BEGIN
SAVEPOINT a
SET LOCAL statement_timeout TO '1h'
ROLLBACK TO a
SELECT f()
COMMIT
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM pg_sleep(30)';
\expect inconclusive
\says
far past its client's statement_timeout of 500 ms
