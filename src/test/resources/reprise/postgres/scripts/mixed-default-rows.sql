\schema
CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), v int);
\clients 1 1
INSERT INTO t (id, v) VALUES ('00000000-0000-0000-0000-000000000001', 1), (DEFAULT, 2) RETURNING id
SELECT * FROM t
\expect consistent|inconclusive
