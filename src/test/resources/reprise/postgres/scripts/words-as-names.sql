-- After a dot or AS, or as a label, a keyword is a name. The rows lie in another order after the restore.
\schema
CREATE TABLE t (id int PRIMARY KEY, g int, "end" int); INSERT INTO t SELECT i, i % 3, i FROM generate_series(1, 20) i;
\clients 1 1
SELECT array_agg(t.end) FROM t
SELECT string_agg(id::text, ',') AS end FROM t
SELECT DISTINCT ON (g) t.end FROM t ORDER BY g
SELECT string_agg(id::text, ',') end FROM t
SELECT id distinct FROM t LIMIT 1
SELECT id AS select FROM t LIMIT 1
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0
