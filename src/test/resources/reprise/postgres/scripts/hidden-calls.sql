\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1);
CREATE FUNCTION total(u) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(v) FROM t';
\clients 6 30
UPDATE t SET v = v + 1 WHERE id = :any
SELECT u.total FROM u
\expect consistent
