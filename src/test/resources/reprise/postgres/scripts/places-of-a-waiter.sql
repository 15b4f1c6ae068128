-- A write reads a value and then waits, while that value changes. Whatever comes of that, nothing after it is in doubt.
\with row-changes
\schema
CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
CREATE TABLE tide (id int PRIMARY KEY, cm int); INSERT INTO tide VALUES (1, 10);
CREATE TABLE buoy (id int PRIMARY KEY, cm int); INSERT INTO buoy VALUES (1, 0);
\clients 1 1
@other BEGIN; UPDATE buoy SET cm = 1 WHERE id = 1
UPDATE buoy SET cm = cm + (SELECT cm FROM tide WHERE id = 1) WHERE id = 1 &
@third SELECT pg_sleep(0.2)
@third UPDATE tide SET cm = 20 WHERE id = 1
@other COMMIT
SELECT shown(cm) FROM buoy
\test
CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'
\expect regressions
\counts mismatches=1 final_state="equal"
