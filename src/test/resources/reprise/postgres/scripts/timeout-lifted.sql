-- A timeout that has ended with its transaction does not judge a slow statement.
\schema
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1
BEGIN
SET LOCAL statement_timeout = 500
COMMIT
BEGIN
SET statement_timeout = 500
ROLLBACK
SELECT f()
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM pg_sleep(2)';
\expect consistent
