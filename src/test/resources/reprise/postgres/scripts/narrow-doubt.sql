-- Neither a dynamic query nor a random value in another row hides a regression.
\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 5) i;
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE FUNCTION size(name text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT count(*) FROM %I', name) INTO n; END $$;
\clients 1 1
SELECT size('t')
UPDATE t SET v = random() * 1e9 WHERE id = 1
SELECT v FROM t WHERE id BETWEEN 0 AND 2
SELECT price(v) FROM t WHERE id = 2
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 3'
\expect regressions
\counts mismatches=1 undecidable=1
