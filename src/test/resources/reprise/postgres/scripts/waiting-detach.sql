-- A detach that waits for all sessions is not replayed, so the parent keeps the partition's rows.
\schema
CREATE TABLE p (id int) PARTITION BY RANGE (id);
CREATE TABLE old PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE new PARTITION OF p FOR VALUES FROM (10) TO (20);
INSERT INTO p VALUES (1), (11);
\clients 1 1
ALTER TABLE p DETACH PARTITION old CONCURRENTLY
SELECT count(*) FROM p
\expect inconclusive
\counts mismatches=0
