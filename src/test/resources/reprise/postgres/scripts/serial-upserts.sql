-- An upsert skips one of its serial values, and updates a row that got its own while the upsert ran.
\schema
CREATE TABLE t (id serial PRIMARY KEY, k text UNIQUE, n int); CREATE FUNCTION after(seconds int) RETURNS int LANGUAGE sql AS 'SELECT 0 FROM pg_sleep(seconds)' STABLE;
\clients 2 1
SELECT pg_sleep(0.3 * :client)
INSERT INTO t (k, n) VALUES ('a:client', after(1 - :client)), ('shared', 0), ('b:client', 0) ON CONFLICT (k) DO UPDATE SET n = 2
\clients 1 1
SELECT id, k FROM t
\expect inconclusive
\counts mismatches=0
