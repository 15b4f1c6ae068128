-- LOCK is not held in a replay, but the right to it is checked.
\servers
DO $$ BEGIN CREATE ROLE locker; EXCEPTION WHEN duplicate_object THEN NULL; END $$;
\schema
CREATE TABLE ledger (id int PRIMARY KEY); GRANT USAGE ON SCHEMA public TO locker; GRANT SELECT, UPDATE ON ledger TO locker;
\clients 2 1
SET ROLE locker
BEGIN ISOLATION LEVEL REPEATABLE READ
LOCK ledger IN ACCESS SHARE MODE NOWAIT
LOCK TABLE ledger IN EXCLUSIVE MODE; -- with a comment
SELECT count(*) FROM ledger
COMMIT
\test
REVOKE UPDATE ON ledger FROM locker;
\expect regressions
\counts mismatches=2
