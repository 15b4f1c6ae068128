-- Every request is in doubt, and none of those doubts can take a name away, rename a column or divide by zero.
\schema
CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (1, NULL);
CREATE FUNCTION gone(timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN clock_timestamp(); END';
CREATE FUNCTION setting() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('work_mem'); END $$;
CREATE FUNCTION share() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE VIEW dice AS SELECT random() AS roll;
\clients 1 1
SELECT gone(clock_timestamp())
SELECT stamp()
SELECT setting()
TABLE dice
SELECT 10 / share(), clock_timestamp()
UPDATE t SET at = clock_timestamp() WHERE id = 1
SELECT gone(at) FROM t WHERE id = 1
SELECT at FROM t WHERE id = 1
\test
DROP FUNCTION gone; ALTER VIEW dice RENAME roll TO throw;
CREATE OR REPLACE FUNCTION share() RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE OR REPLACE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN clock_timestamp() + absent; END';
CREATE OR REPLACE FUNCTION setting() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('absent'); END $$;
\expect regressions
\counts mismatches=6 undecidable=1
