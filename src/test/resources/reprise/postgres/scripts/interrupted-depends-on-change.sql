-- No plan shows a right that a routine needs, or a new constraint. A right that was added is no matter.
\servers
CREATE ROLE tardy
\schema
CREATE TABLE secret (id int); CREATE TABLE t (n int); CREATE TABLE kept (n int);
CREATE FUNCTION peek() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(30); RETURN (SELECT count(*) FROM secret); END $$;
GRANT USAGE ON SCHEMA public TO tardy; GRANT ALL ON secret, t, kept TO tardy;
\clients 1 1
SET ROLE tardy
SET statement_timeout = 500
SELECT peek()
INSERT INTO t SELECT 0 FROM pg_sleep(30)
INSERT INTO kept SELECT 0 FROM pg_sleep(30)
DO $$ BEGIN RAISE NOTICE '%', peek(); END $$
\test
REVOKE ALL ON secret FROM tardy; CREATE UNIQUE INDEX ON t (n); GRANT SELECT ON kept TO PUBLIC
\expect inconclusive 57014
\counts mismatches=0 undecidable=3 interrupted=1
\shows
not run after a change: peek
not run after a change: t
