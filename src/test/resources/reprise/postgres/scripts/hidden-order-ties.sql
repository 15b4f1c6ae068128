-- A restore lays these rows out in another order, so rows that tie come back in another order.
\schema
CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE tasks (id int PRIMARY KEY, priority int, cost numeric, tag text COLLATE loose, done int DEFAULT 0);
INSERT INTO tasks SELECT i, i % 3, round(i % 2, i % 3), (ARRAY['a', 'A', 'b'])[1 + i % 3] FROM generate_series(1, 20) i;
\clients 4 5 prepareThreshold=1
UPDATE tasks SET done = done + 1 WHERE id = :any
SELECT id FROM tasks ORDER BY priority DESC NULLS LAST
SELECT id, cost FROM tasks WHERE now() > '2020-01-01' ORDER BY 2
SELECT tag FROM tasks ORDER BY tag
BEGIN ISOLATION LEVEL REPEATABLE READ
WITH open AS (SELECT * FROM tasks) SELECT a.id, a.done IS DISTINCT FROM 0 FROM open a JOIN tasks b USING (id) ORDER BY b.priority, a.id % 2 DESC;
COMMIT
\clients 1 1 preferQueryMode=simple
(SELECT id::text FROM tasks WHERE id > 2 ORDER BY priority + 1)
\test
CREATE INDEX backwards ON tasks (id DESC); CLUSTER tasks USING backwards
\expect consistent
