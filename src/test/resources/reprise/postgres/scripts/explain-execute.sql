-- The write that an EXPLAIN ANALYZE runs is in a statement that was prepared earlier.
\schema
CREATE TABLE t (id int PRIMARY KEY, v bigint);
INSERT INTO t VALUES (1, 0);
\clients 8 20
PREPARE bump:round AS UPDATE t SET v = (v * 7 + :client) % 1000003
EXPLAIN ANALYZE EXECUTE bump:round
SELECT v FROM t
\expect inconclusive
\counts mismatches=0
