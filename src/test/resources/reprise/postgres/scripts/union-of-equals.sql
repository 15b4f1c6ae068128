-- Of 1.0 and 1.00, a UNION keeps the one that comes first.
\schema
CREATE TABLE t (id int PRIMARY KEY, v numeric); INSERT INTO t VALUES (1, 1.0), (2, 1.00);
\clients 1 1
SELECT v FROM t UNION SELECT 2
SELECT v FROM t EXCEPT SELECT 2
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0 undecidable=2
