-- Advisory locks whose keys a replay cannot repeat keep no write from being mended.
\with row-changes
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE jobs (id uuid PRIMARY KEY, name text); CREATE TABLE parcels (id int PRIMARY KEY, cents int);
CREATE FUNCTION enqueue() RETURNS void LANGUAGE sql AS $$ SELECT pg_advisory_xact_lock(7); INSERT INTO jobs VALUES (gen_random_uuid(), 'd') $$;
\clients 2 2
BEGIN
SELECT pg_advisory_xact_lock(hashtext(current_database()))
INSERT INTO jobs VALUES (coalesce(gen_random_uuid()), 'a')
COMMIT
BEGIN
SELECT pg_advisory_xact_lock('jobs'::regclass::oid::int)
SELECT pg_try_advisory_xact_lock(1)
INSERT INTO jobs VALUES (coalesce(gen_random_uuid()), 'b')
INSERT INTO parcels VALUES (10 * :client + :round, price(5))
COMMIT
SELECT pg_advisory_lock(pg_backend_pid())
INSERT INTO jobs VALUES (coalesce(gen_random_uuid()), 'c')
SELECT pg_advisory_unlock(pg_backend_pid())
SELECT enqueue()
\accept
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
