-- A statement that timed out in production is planned, which shows a lost right or a dropped column.
\servers
CREATE ROLE hasty
\schema
CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT 1 AS a, 2 AS b;
GRANT USAGE ON SCHEMA public TO hasty; GRANT SELECT ON t, v TO hasty;
\clients 1 1
SET ROLE hasty
SET statement_timeout = 500
SELECT id, pg_sleep(30) FROM t
BEGIN
SELECT b, pg_sleep(30) FROM v
ROLLBACK
SELECT pg_sleep(30)
\test
REVOKE SELECT ON t FROM hasty; DROP VIEW v; CREATE VIEW v AS SELECT 1 AS a; GRANT SELECT ON v TO hasty
\expect regressions 57014
\counts mismatches=2 undecidable=0 interrupted=1
\shows
permission denied for table t
42703
