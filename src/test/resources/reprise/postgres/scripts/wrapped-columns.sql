-- Each read shows a tainted column that it does not name, and each odd write spreads a taint.
\schema
CREATE TABLE t (id int PRIMARY KEY, v float8); INSERT INTO t VALUES (1, 0); CREATE TABLE u (k int PRIMARY KEY); INSERT INTO u VALUES (1);
CREATE VIEW renamed (a, b) AS SELECT * FROM t; CREATE VIEW aliased AS SELECT b FROM t x (a, b);
CREATE FUNCTION doubled(t) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT $1.v * 2';
CREATE TABLE w (id int PRIMARY KEY, n float8); INSERT INTO w VALUES (1, 0);
CREATE TABLE gone (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
\clients 1 1
UPDATE t SET v = random()
SELECT b FROM t x (a, b)
SELECT b FROM u, public.t AS x (a, b)
SELECT b FROM (t JOIN u ON k = id) j (a, b)
SELECT to_json(j) FROM (u JOIN t ON k = id) AS j
SELECT x FROM t * x
SELECT x FROM ONLY (t) x
SELECT DISTINCT ON (id) *, 1 FROM t ORDER BY id
SELECT t.doubled FROM t
WITH c (a, b) AS (TABLE t) SELECT b FROM c
SELECT b FROM renamed
SELECT b FROM aliased
UPDATE ONLY (w) SET n = random()
SELECT n FROM w
INSERT INTO gone (id) VALUES (1) RETURNING to_json(gone)
DELETE FROM gone
\expect inconclusive
\counts mismatches=0
