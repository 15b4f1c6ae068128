-- Another client's lock fails a NOWAIT in a routine, which catches the error.
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);
CREATE FUNCTION try_job() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN PERFORM FROM jobs WHERE id = 1 FOR UPDATE NOWAIT; RETURN true;
EXCEPTION WHEN lock_not_available THEN RETURN false; END $$;
\clients 1 1
@other BEGIN
@other SELECT FROM jobs FOR UPDATE
SELECT try_job()
@other ROLLBACK
\expect quiet
\counts undecidable<=1
