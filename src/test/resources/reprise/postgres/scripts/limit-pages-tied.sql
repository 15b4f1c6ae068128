-- The rows lie in another order, so each page gets other rows of those that tie.
\schema
CREATE TABLE t (id int PRIMARY KEY, g int); INSERT INTO t SELECT i, i / 10 FROM generate_series(0, 29) i;
\clients 1 1 prepareThreshold=-1
SELECT id, g FROM t ORDER BY g LIMIT 3
SELECT id FROM t ORDER BY g OFFSET 8 LIMIT 4
SELECT id FROM t ORDER BY g LIMIT ALL OFFSET 25
SELECT id, 'x' FROM t FETCH NEXT 2 ROWS ONLY FOR SHARE
SELECT id FROM t UNION ALL SELECT 100 LIMIT 1
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0 undecidable=5
