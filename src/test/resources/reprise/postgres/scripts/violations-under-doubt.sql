-- Neither a made-up value nor an order of rows excuses an error from a new or dropped constraint.
\servers
CREATE ROLE stamper
\schema
CREATE TABLE a (kind text, at timestamptz); CREATE TABLE b (id uuid, kind text); CREATE TABLE c (at timestamptz);
CREATE TABLE d (n int CONSTRAINT positive CHECK (n > 0), at timestamptz);
GRANT USAGE ON SCHEMA public TO stamper; GRANT ALL ON a, b, c, d TO stamper;
\clients 1 1
SET ROLE stamper
INSERT INTO a VALUES ('x', clock_timestamp())
INSERT INTO b VALUES (gen_random_uuid(), NULL)
INSERT INTO c VALUES (clock_timestamp())
INSERT INTO d VALUES (0, clock_timestamp())
\test
ALTER TABLE a ADD CHECK (kind <> 'x'); ALTER TABLE b ALTER kind SET NOT NULL;
ALTER TABLE c ENABLE ROW LEVEL SECURITY; ALTER TABLE d DROP CONSTRAINT positive
\expect regressions 23514
\counts mismatches=4 undecidable=0
