-- A default whose value is given back still runs.
\schema
CREATE TABLE t (id int, code text DEFAULT substr(md5(random()::text), 1, 8));
\clients 1 3
INSERT INTO t (id) VALUES (:round) RETURNING *
\test
ALTER TABLE t ALTER code SET DEFAULT (1 / floor(random()))::text
\expect regressions
\counts mismatches=3
