-- Frequent statements go out in batches. Those that change a connection's state must end one.
\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 20) i;
\clients 2 600 prepareThreshold=1
SELECT v FROM t WHERE id = 0
BEGIN
UPDATE t SET v = v + 1 WHERE id = :client + 1
SELECT 1 / (:round % 2)
SELECT v FROM t WHERE id = :client + 1
COMMIT
DEALLOCATE ALL
SELECT v FROM t WHERE id = 0
\expect consistent 22012 25P02
