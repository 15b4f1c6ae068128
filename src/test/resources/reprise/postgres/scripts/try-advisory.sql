\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
\clients 8 15
SELECT pg_try_advisory_lock(1)
SELECT v FROM t WHERE id = 1
SELECT pg_advisory_unlock(1)
\expect consistent|inconclusive
