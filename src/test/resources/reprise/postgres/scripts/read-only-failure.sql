-- A statement that failed in a read-only transaction is run, since a change may make it succeed.
\schema
CREATE TABLE t (id int PRIMARY KEY);
CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (1)';
\clients 1 1
BEGIN READ ONLY
INSERT INTO t VALUES (2)
ROLLBACK
BEGIN READ ONLY
SELECT f()
ROLLBACK
\test
CREATE OR REPLACE FUNCTION f() RETURNS void LANGUAGE sql AS '';
\expect regressions 25006
\counts mismatches=1
