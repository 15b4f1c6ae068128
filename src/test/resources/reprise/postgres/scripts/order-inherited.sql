-- None of these has a plain ORDER BY of its own, and each promises an order.
\schema
CREATE TABLE job (id int PRIMARY KEY, weight int); INSERT INTO job VALUES (1, 10), (2, 30), (3, 20);
CREATE FUNCTION urgency(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE VIEW queue AS SELECT id FROM job ORDER BY urgency(weight);
CREATE FUNCTION queue_ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM job ORDER BY urgency(weight)';
CREATE FUNCTION queue_array() RETURNS int[] LANGUAGE sql STABLE AS 'SELECT array_agg(id ORDER BY urgency(weight), id) FROM job';
\clients 1 1
SELECT queue_ids()
SELECT * FROM ROWS FROM (queue_ids())
SELECT * FROM LATERAL queue_ids()
SELECT * FROM ONLY queue
WITH floor_ AS (SELECT 0 AS n) SELECT * FROM queue WHERE id > (SELECT n FROM floor_)
WITH s AS (SELECT id FROM job ORDER BY urgency(weight)) SELECT * FROM s
SELECT * FROM unnest(queue_array())
(SELECT id FROM job ORDER BY urgency(weight), id) LIMIT 10
WITH open_job AS (SELECT * FROM job) (SELECT id FROM open_job ORDER BY urgency(weight), id)
BEGIN
DECLARE c CURSOR FOR SELECT id FROM job ORDER BY urgency(weight)
FETCH 100 FROM c
COMMIT
\test
CREATE OR REPLACE FUNCTION urgency(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT -$1'
\expect inconclusive
\counts mismatches=0 undecidable=10
