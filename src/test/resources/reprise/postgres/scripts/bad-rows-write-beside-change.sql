-- A harmless change of code does not make a write's error on a skipped row a regression.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 19 - i FROM generate_series(1, 20) i; CREATE TABLE log (v int);
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT n + n';
\clients 1 1
SELECT twice(1)
INSERT INTO log SELECT 1 WHERE EXISTS (SELECT FROM t WHERE sqrt(n) > 0)
TABLE log
\test
CREATE OR REPLACE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=3
\says
a row that production may have skipped
