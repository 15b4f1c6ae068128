-- A lock past the gateways outlasts a session's lock_timeout, and a routine catches the error.
-- Calls that end sooner, and slow calls with no timeout, are compared.
\schema
CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0);
CREATE FUNCTION try_job() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE; RETURN true;
EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
\clients 1 1
SET lock_timeout = '1s'
@local BEGIN
@local SELECT set_config('lock_timeout', '1s', true)
@patient SELECT try_job(), pg_sleep(1)
SELECT try_job()
@direct BEGIN
@direct SELECT FROM jobs FOR UPDATE
SELECT try_job()
@local SELECT try_job()
@local COMMIT
@direct ROLLBACK
SELECT try_job()
\expect quiet
\counts undecidable=2
