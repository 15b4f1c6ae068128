-- A routine that writes catches its database's lock_timeout, on a lock past the gateways.
\schema
CREATE TABLE jobs (id int PRIMARY KEY, n int); INSERT INTO jobs VALUES (1, 0);
CREATE FUNCTION try_job() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN UPDATE jobs SET n = n + 1 WHERE id = 1; RETURN true;
EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET lock_timeout = 1000', current_database()); END $$;
\clients 1 1
SELECT try_job()
@direct BEGIN
@direct SELECT FROM jobs FOR UPDATE
SELECT try_job()
@direct ROLLBACK
SELECT n FROM jobs
\expect quiet
\counts undecidable<=3 final_state="different"
