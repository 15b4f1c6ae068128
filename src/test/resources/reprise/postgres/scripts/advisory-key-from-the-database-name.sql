-- The test database has another name, and its sessions still share the key. So nothing is in doubt.
\schema
CREATE TABLE counter (n int); INSERT INTO counter VALUES (0);
CREATE FUNCTION next() RETURNS int LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(hashtext(current_database() || '.next')); SELECT max(n) + 1 FROM counter $$;
\clients 1 2
SELECT next()
\test
CREATE OR REPLACE FUNCTION next() RETURNS int LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(hashtext(current_database() || '.next')); SELECT max(n) + 2 FROM counter $$
\expect regressions
\counts mismatches=2
