-- This upsert makes up two values, and shows only the second.
\schema
CREATE TABLE t (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid()); INSERT INTO t VALUES (1, NULL);
\clients 1 1
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET token = DEFAULT RETURNING token
SELECT token FROM t
\expect inconclusive
\counts mismatches=0
