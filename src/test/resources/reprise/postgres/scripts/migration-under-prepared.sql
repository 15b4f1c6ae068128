\schema
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
\clients 1 1 prepareThreshold=1
SELECT * FROM t
SELECT * FROM t
ALTER TABLE t ADD COLUMN v int
SELECT * FROM t
SELECT * FROM t
\expect consistent
