\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE FUNCTION total(int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(v) FROM t'; CREATE OPERATOR @@@ (RIGHTARG = int, FUNCTION = total);
\clients 6 20
UPDATE t SET v = v + 1 WHERE id = :any
SELECT @@@ 1
\expect consistent