-- Beside a new column, production's own still count.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int);
\clients 1 2
INSERT INTO t (id) VALUES (:round)
\test
ALTER TABLE t ADD note text, ALTER n SET DEFAULT 1
\expect regressions
\counts mismatches=0 final_state="different"
