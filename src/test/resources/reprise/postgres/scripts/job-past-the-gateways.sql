-- Without a superuser, a job's rows are applied, and an accepted clock hides no change.
\with row-changes no-superuser same-version
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1;
\clients 1 1
@direct INSERT INTO t VALUES (1, 0)
@other BEGIN; UPDATE t SET n = n + 1
UPDATE t SET n = n + 1 &
@other COMMIT
TABLE t
SELECT clock_timestamp()
SELECT f()
\expect quiet
\counts undecidable<=1
\again
\accept
\expect consistent
\again
\accept
\test
CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql RETURN 2
\expect regressions
