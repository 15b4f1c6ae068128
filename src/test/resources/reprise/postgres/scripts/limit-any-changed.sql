\schema
CREATE TABLE t (id int PRIMARY KEY, email text, v int); INSERT INTO t VALUES (1, 'a', 1);
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
\clients 1 1
SELECT price(v) FROM t WHERE email = 'a' LIMIT 1
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 3'
\expect regressions
\counts mismatches=1
