-- CLOSE and DEALLOCATE read nothing, and still fix a transaction's snapshot.
\schema
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 0);
\clients 4 30
UPDATE t SET v = v + 1
BEGIN ISOLATION LEVEL REPEATABLE READ
CLOSE ALL
SELECT v FROM t
COMMIT
\expect consistent
