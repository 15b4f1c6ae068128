-- In production's order, code gives the same results without its locks. Live, it would lose updates.
\schema
CREATE TABLE w (id int PRIMARY KEY, n int); INSERT INTO w VALUES (1, 0);
CREATE FUNCTION balance() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 FOR UPDATE';
CREATE FUNCTION claim() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 FOR SHARE';
CREATE FUNCTION moved() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 FOR UPDATE';
CREATE FUNCTION init() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
\clients 2 5
SELECT init(), pg_sleep(0.1)
SELECT balance(), claim(), moved()
\test
CREATE OR REPLACE FUNCTION balance() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 /* FOR UPDATE */';
CREATE OR REPLACE FUNCTION claim() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 FOR SHARE NOWAIT';
CREATE FUNCTION helper() RETURNS int LANGUAGE sql AS 'SELECT n FROM w WHERE id = 1 FOR UPDATE';
CREATE OR REPLACE FUNCTION moved() RETURNS int LANGUAGE sql AS 'SELECT helper()';
CREATE OR REPLACE FUNCTION init() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET default_transaction_isolation = 'repeatable read'; END $$;
\expect inconclusive
\counts mismatches=0
\says
no longer takes a lock as it did: balance (FOR UPDATE), claim (FOR SHARE);
the isolation level or timeout that this changed code sets: init
