-- A write fails on a row that production never came to, so the read after it proves nothing.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 19 - i FROM generate_series(1, 20) i; CREATE TABLE log (v int);
\clients 1 1
INSERT INTO log SELECT 1 WHERE EXISTS (SELECT FROM t WHERE sqrt(n) > 0)
TABLE log
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0
