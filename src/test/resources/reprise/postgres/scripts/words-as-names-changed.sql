-- A keyword that is a name does not hide the ORDER BY behind it.
\schema
CREATE TABLE t (id int PRIMARY KEY, "order" int); INSERT INTO t SELECT i, i FROM generate_series(1, 5) i;
CREATE FUNCTION place(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n';
\clients 1 1
SELECT id AS start, id + 1 AS end FROM t ORDER BY place(id)
SELECT t.order FROM t ORDER BY place(id)
SELECT id AS from, id + 1 AS to FROM t ORDER BY place(id)
SELECT id, 1 end FROM t ORDER BY place(id)
SELECT id case, CASE WHEN id > 1 THEN 1 END end FROM t ORDER BY place(id)
SELECT (SELECT t.id end), 1 case FROM t ORDER BY place(id)
SELECT id distinct FROM t ORDER BY place(id)
\test
CREATE OR REPLACE FUNCTION place(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT -n'
\expect regressions
\counts mismatches=7
