-- Without their locks these would lose updates, which a replay in production's order cannot show.
\schema
CREATE TABLE w (id int PRIMARY KEY, v int); INSERT INTO w VALUES (1, 0);
CREATE FUNCTION balance() RETURNS int LANGUAGE sql AS 'SELECT v FROM w WHERE id = 1 FOR UPDATE';
CREATE FUNCTION guard() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); END';
\clients 2 3
SELECT balance(), guard(), pg_sleep(0.2)
\test
CREATE OR REPLACE FUNCTION balance() RETURNS int LANGUAGE sql AS 'SELECT v FROM w WHERE id = 1 FOR SHARE';
CREATE OR REPLACE FUNCTION guard() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
CREATE FUNCTION now() RETURNS timestamptz RETURN timestamptz '2000-01-01'
\expect inconclusive
\counts mismatches=0
\says
the changed code of balance, guard has lost a lock
the changed routine now may hide the server's own
