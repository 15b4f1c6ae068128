-- Each read fails on the last row, though its text applies no operator or function to a column.
\schema
CREATE TABLE t (id int PRIMARY KEY, pattern text, big numeric, small real, day date, moment timestamp, zone text, doc json, grid int[], n int);
INSERT INTO t SELECT i, 'a%', 1, 1, '2020-01-01', NULL, 'UTC', '{"k": "v"}', '{1}', 1 FROM generate_series(1, 19) i;
INSERT INTO t VALUES (20, 'a\', 1e400, NULL, '300000-01-01', NULL, 'nowhere', '{"k": "\u0000"}', '{{{1}}}', -1);
CREATE TYPE pair AS (a int); CREATE FUNCTION below(int, pair) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN sqrt($1) > 0; END';
CREATE OPERATOR < (LEFTARG = int, RIGHTARG = pair, FUNCTION = below);
\clients 1 1
SELECT EXISTS (SELECT FROM t WHERE 'ab' LIKE pattern)
SELECT EXISTS (SELECT FROM t WHERE 'ab' ILIKE '%' || t.pattern)
SELECT EXISTS (SELECT FROM t WHERE big > 0.5::float8)
SELECT EXISTS (SELECT FROM t WHERE coalesce(small, big) > 0)
SELECT EXISTS (SELECT FROM t WHERE coalesce(moment, day) IS NOT NULL)
SELECT EXISTS (SELECT FROM t WHERE timestamp '2020-01-01' AT TIME ZONE zone IS NOT NULL)
SELECT EXISTS (SELECT FROM t WHERE doc ->> 'k' = 'v')
SELECT EXISTS (SELECT FROM t WHERE grid || '{1}' <> '{}')
SELECT EXISTS (SELECT FROM t WHERE EXISTS (SELECT FROM t u OFFSET t.n))
SELECT EXISTS (SELECT FROM t WHERE n < '(1)'::pair)
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0 undecidable=10
