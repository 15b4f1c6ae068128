-- A row that is skipped takes a generated value with it.
\schema
CREATE TABLE tags (id serial, name text UNIQUE, token uuid DEFAULT gen_random_uuid()); INSERT INTO tags (name) VALUES ('old');
\clients 1 1
INSERT INTO tags (name) VALUES ('old'), ('new') ON CONFLICT DO NOTHING
TABLE tags
\expect inconclusive
\counts mismatches=0
