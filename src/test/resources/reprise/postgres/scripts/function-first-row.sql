\schema
CREATE TABLE t (id int PRIMARY KEY, g int, v int); INSERT INTO t SELECT i, i % 3, 0 FROM generate_series(1, 300) i; DELETE FROM t WHERE id BETWEEN 21 AND 100;
CREATE FUNCTION pick() RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM t WHERE g = 1 AND v > 0';
\clients 1 6
SELECT count(*) FROM t
UPDATE t SET v = v + 1 WHERE id % 7 = :round
SELECT pick()
\expect consistent|inconclusive