-- A worker skips the row of a transaction that has been open for a while, and takes it last of all.
\with row-changes
\schema
CREATE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT weight';
CREATE TABLE job (id int PRIMARY KEY, weight int); INSERT INTO job SELECT i, i FROM generate_series(1, 9) i;
\clients 1 1
@other BEGIN
@other SELECT pg_sleep(0.3)
@other UPDATE job SET weight = 0 WHERE id = 1
DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY urgency(weight), id LIMIT 1 FOR UPDATE SKIP LOCKED)
@other ROLLBACK
DELETE FROM job WHERE id = (SELECT id FROM job ORDER BY urgency(weight), id LIMIT 1 FOR UPDATE SKIP LOCKED)
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -weight'
\expect regressions
\counts mismatches=2 undecidable=0
