-- A snapshot sees one key twice. The new row fills a gap that only production's table has, so it comes first there.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2); DELETE FROM t WHERE id = 1;
\clients 1 1
VACUUM t
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT n FROM t WHERE id = 2
@other DELETE FROM t WHERE id = 2
INSERT INTO t VALUES (2, 3)
SELECT n FROM t WHERE id = 2
COMMIT
\expect consistent
\counts mismatches=0 undecidable=0 final_state="equal"
