-- Two jobs rebuild one table. The second waits for the first, and surely drops what that made.
\schema
CREATE TABLE report (n int);
CREATE FUNCTION figure() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE await_waiter() LANGUAGE plpgsql AS $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$;
\clients 1 1
BEGIN
DROP TABLE IF EXISTS report
CREATE TABLE report (n int)
@other BEGIN
@other DROP TABLE IF EXISTS report &
@direct CALL await_waiter()
COMMIT
@other CREATE TABLE report (n int)
@other INSERT INTO report VALUES (figure())
@other COMMIT
SELECT * FROM report
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION figure() RETURNS int LANGUAGE sql AS 'SELECT 2'
\expect regressions
