-- A lock that stays in the code may be on other rows. What comes after the last lock is tested as usual.
\schema
CREATE TABLE w (id int PRIMARY KEY); INSERT INTO w VALUES (1), (2);
CREATE FUNCTION pick() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION a_after() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM w WHERE id = 1 FOR UPDATE; RETURN 1; END';
CREATE FUNCTION by_variable() RETURNS void LANGUAGE plpgsql AS 'DECLARE k int := 1; BEGIN PERFORM FROM w WHERE id = k FOR UPDATE; END';
CREATE FUNCTION by_call() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM w WHERE id = pick() FOR UPDATE; END';
\clients 2 1
SELECT pg_sleep(0.5)
SELECT a_after()
SELECT by_variable(), by_call()
SELECT pg_advisory_xact_lock(pick())
\test
CREATE OR REPLACE FUNCTION pick() RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE OR REPLACE FUNCTION a_after() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM w WHERE id = 1 FOR UPDATE; RETURN 2 - 1; END';
CREATE OR REPLACE FUNCTION by_variable() RETURNS void LANGUAGE plpgsql AS 'DECLARE k int := 2; BEGIN PERFORM FROM w WHERE id = k FOR UPDATE; END';
\expect inconclusive
\counts mismatches=0 undecidable=2
\says
may now lock other rows: by_call, by_variable
\shows
it uses the changed pick
