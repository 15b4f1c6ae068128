-- A statement that was interrupted in production is not run, so it vouches for no change that it uses.
\schema
CREATE FUNCTION slow() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(30); RETURN 1; END $$;
CREATE FUNCTION commits() RETURNS int LANGUAGE plpgsql AS $$ BEGIN COMMIT; RETURN 1; END $$;
CREATE TABLE doubled (id int, n int GENERATED ALWAYS AS (id * 2) STORED);
\clients 1 1
SELECT commits()
INSERT INTO doubled VALUES (1, 1)
SET statement_timeout = 2000
SELECT slow()
SELECT pg_sleep(30)
\test
CREATE OR REPLACE FUNCTION slow() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION commits() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
ALTER TABLE doubled ALTER n DROP EXPRESSION;
\expect inconclusive 2D000 428C9 57014
\counts mismatches=0 undecidable=3 interrupted=1
