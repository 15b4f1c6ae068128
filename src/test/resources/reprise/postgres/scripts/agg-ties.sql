\schema
CREATE TABLE t (id int PRIMARY KEY, g int, v int); INSERT INTO t SELECT i, i % 3, 0 FROM generate_series(1, 300) i;
DELETE FROM t WHERE id BETWEEN 21 AND 100;
CREATE FUNCTION pick(x int) RETURNS int LANGUAGE plpgsql STABLE AS 'DECLARE r int; BEGIN SELECT id INTO r FROM t WHERE g = x AND v > 0; RETURN r; END';
\clients 1 8
SELECT count(*) FROM t
UPDATE t SET v = v + 1 WHERE id % 7 = :round
SELECT json_agg(id ORDER BY g) FROM t
SELECT pick(1)
SELECT stddev(sqrt(id)), sum(1 / id::float8) FROM t
\expect consistent|inconclusive
