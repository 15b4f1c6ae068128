-- Two workers' batches interleave, so neither can run ahead of the other. They are too wide for a sample.
\schema
CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.1); RETURN $1; END';
CREATE TABLE job (id int PRIMARY KEY, body text); INSERT INTO job SELECT i, repeat('x', 1500) FROM generate_series(1, 5000) i; ANALYZE job;
\clients 1 1
BEGIN
@other BEGIN
SELECT id, body, slowly(id) FROM job ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED &
@other SELECT id, body, slowly(id) FROM job ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED
COMMIT
@other COMMIT
\expect consistent
