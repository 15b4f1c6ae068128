-- A clock puts the write in doubt but not its commit, which fails with it on a row that production skipped.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 19 - i FROM generate_series(1, 20) i; CREATE TABLE log (at timestamptz);
\clients 1 1
INSERT INTO log SELECT clock_timestamp() WHERE EXISTS (SELECT FROM t WHERE sqrt(n) > 0)
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0
