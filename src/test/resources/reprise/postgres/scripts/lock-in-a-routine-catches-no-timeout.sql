-- Code that locks a table and runs for longer than the lock_timeout is exact, unless it can catch an error.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1);
CREATE FUNCTION step() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE PROCEDURE advance() LANGUAGE plpgsql AS $$ BEGIN LOCK t; PERFORM pg_sleep(0.3); UPDATE t SET n = n + step(); END $$;
\clients 1 1
SET lock_timeout = '200ms'
CALL advance()
SELECT * FROM t
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION step() RETURNS int LANGUAGE sql AS 'SELECT 2'
\expect regressions
