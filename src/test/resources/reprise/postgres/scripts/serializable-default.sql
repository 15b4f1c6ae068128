\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i; ANALYZE t;
\clients 12 30
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE
UPDATE t SET v = v + 1 WHERE id = :any
SELECT v FROM t WHERE id = :any
BEGIN
SELECT sum(v) FROM t WHERE id IN (:any, :any)
UPDATE t SET v = v + 1 WHERE id = :any
COMMIT
\expect consistent|inconclusive 40001 25P02
