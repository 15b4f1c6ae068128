-- Commits land between a write's probes, ahead of its snapshot and behind it. Its row changes tell which it saw, and a write that fits no place is a mismatch.
\with row-changes
\schema
CREATE TABLE tide (id int PRIMARY KEY, cm int); INSERT INTO tide VALUES (1, 10);
CREATE TABLE logbook (id serial PRIMARY KEY, cm int);
CREATE FUNCTION slow_to_plan() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.4); RETURN 0; END';
CREATE FUNCTION slow_to_run(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.4); RETURN $1; END';
\clients 1 1
@other SELECT 1
INSERT INTO logbook (cm) SELECT slow_to_run(cm) + slow_to_plan() FROM tide WHERE id = 1 &
@other SELECT pg_sleep(0.2)
@other UPDATE tide SET cm = 20 WHERE id = 1
@other SELECT pg_sleep(0.4)
@other UPDATE tide SET cm = 30 WHERE id = 1
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION slow_to_run(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1'
\expect regressions
\counts mismatches=1 undecidable=0
