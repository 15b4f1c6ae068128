-- A worker skips the row that a plain update holds, and takes it once that is rolled back. Another order of jobs is a regression.
\with row-changes
\schema
CREATE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT weight';
CREATE TABLE job (id int PRIMARY KEY, weight int); INSERT INTO job SELECT i, i FROM generate_series(1, 9) i;
\clients 1 1
@other BEGIN
@other UPDATE job SET weight = 0 WHERE id = 1
DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY urgency(weight), id LIMIT 1 FOR UPDATE SKIP LOCKED)
@other ROLLBACK
DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY urgency(weight), id LIMIT 1 FOR UPDATE SKIP LOCKED)
INSERT INTO job VALUES (10, 10)
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -weight'
\expect regressions
\counts mismatches=2 undecidable=0
