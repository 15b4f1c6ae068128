-- Regressions that no order of rows explains, in four statements that may skip bad rows and in one commit.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 20) i; CREATE FUNCTION dropped(n int) RETURNS int RETURN n;
CREATE FUNCTION deep(n int) RETURNS int LANGUAGE sql AS 'SELECT n'; CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT deep(n)';
CREATE VIEW v AS SELECT id, n + 1 AS m FROM t;
\clients 1 1
SELECT EXISTS (SELECT FROM t WHERE f(n) > 0)
UPDATE t SET n = n WHERE f(n) > 0 AND id > 1
SELECT EXISTS (SELECT FROM v WHERE m > 0)
SELECT EXISTS (SELECT FROM t WHERE dropped(n) > 0)
\test
CREATE OR REPLACE FUNCTION deep(n int) RETURNS int LANGUAGE sql AS 'SELECT 1 / (n - n)'; CREATE OR REPLACE VIEW v AS SELECT id, n / 0 AS m FROM t;
DROP FUNCTION dropped
\expect regressions
\counts mismatches=5 undecidable=0
