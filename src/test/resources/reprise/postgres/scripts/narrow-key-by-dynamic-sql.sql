-- Neither catalog shows the index, and no text says which table it is on. Session b may run ahead.
\with control
\schema
CREATE TABLE scan (id int PRIMARY KEY, code text);
CREATE FUNCTION guard(t text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE UNIQUE INDEX once ON %I (code)', t); END $$;
\clients 1 1
@b SELECT 1
SELECT guard('scan')
TRUNCATE scan
SELECT pg_sleep(0.5)
INSERT INTO scan VALUES (1, 'x')
INSERT INTO scan VALUES (3, 'y')
@b INSERT INTO scan VALUES (2, 'x')
@b INSERT INTO scan VALUES (4, 'y') ON CONFLICT DO NOTHING
@b SELECT * FROM scan ORDER BY id
@b DROP INDEX once
\expect consistent|inconclusive 23505
\counts mismatches=0
