-- A function begins to read what other sessions write, which only SERIALIZABLE would notice.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0), (1, 0);
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 2 3
BEGIN ISOLATION LEVEL SERIALIZABLE
UPDATE t SET n = n + f() WHERE id = :client
COMMIT
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT least(count(*), 1)::int FROM t';
\expect inconclusive 40001 25P02
\counts mismatches=0
\says
SERIALIZABLE transactions are replayed as REPEATABLE READ
the routine public.f()
