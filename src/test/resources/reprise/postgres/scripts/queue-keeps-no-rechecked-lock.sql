-- A job is started while a worker's query is planned. Bound before that, the query takes the same job as in production, but locks the started one too.
\with row-changes
\schema
CREATE FUNCTION slow_to_plan() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.4); RETURN 0; END';
CREATE TABLE job (id int PRIMARY KEY, state int); INSERT INTO job VALUES (1, 0), (2, 0);
\clients 1 1
@other SELECT 1
@third SELECT 1
BEGIN
SELECT id FROM job WHERE state = slow_to_plan() ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED &
@other SELECT pg_sleep(0.2)
@third UPDATE job SET state = 1 WHERE id = 1 &
SELECT 1
@other UPDATE job SET state = 2 WHERE id = 1 &
SELECT pg_sleep(0.2)
COMMIT
\expect consistent
