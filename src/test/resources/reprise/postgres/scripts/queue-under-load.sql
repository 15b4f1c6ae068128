-- Workers skip each other's jobs while more arrive. That needs no row changes, and another order of jobs is a regression.
\schema
CREATE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT weight';
CREATE TABLE job (id int PRIMARY KEY, weight int); INSERT INTO job SELECT -i, i FROM generate_series(1, 12) i;
\clients 6 20
INSERT INTO job VALUES (:client * 1000 + :round, :any)
BEGIN
SELECT id, weight FROM job ORDER BY urgency(weight), id LIMIT 2 FOR UPDATE SKIP LOCKED
SELECT count(*) FROM job
COMMIT
\expect quiet
\counts undecidable<=120
\again
\test
CREATE OR REPLACE FUNCTION urgency(weight int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -weight'
\expect regressions
