-- Two parents have the same default, which a replay has replaced in each.
\schema
CREATE TABLE a (id uuid DEFAULT gen_random_uuid(), n int);
CREATE TABLE b (id uuid DEFAULT gen_random_uuid(), m int);
\clients 1 1
CREATE TABLE c () INHERITS (a, b)
INSERT INTO a (n) VALUES (1) RETURNING id
INSERT INTO b (m) VALUES (1) RETURNING id
INSERT INTO c (id, n) VALUES ('00000000-0000-4000-8000-000000000000', 1) RETURNING id
\expect consistent
