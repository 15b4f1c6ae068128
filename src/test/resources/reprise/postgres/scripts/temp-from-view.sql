\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE VIEW totals AS SELECT sum(v) AS total FROM t;
\clients 6 20
UPDATE t SET v = v + 1 WHERE id = :any
BEGIN ISOLATION LEVEL REPEATABLE READ
CREATE TEMP TABLE copy:client ON COMMIT DROP AS SELECT * FROM totals
SELECT * FROM copy:client
COMMIT
\expect consistent
