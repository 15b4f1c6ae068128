\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1);
CREATE MATERIALIZED VIEW m AS SELECT sum(v) AS total FROM t; UPDATE t SET v = 2;
\clients 1 1
SELECT * FROM m
\expect consistent|inconclusive
