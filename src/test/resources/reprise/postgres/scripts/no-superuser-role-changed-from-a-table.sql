-- A table holds the command that leads back to the test URL's user.
\with no-superuser
\schema
CREATE TABLE job AS SELECT 'SET ROLE NONE' AS command;
CREATE FUNCTION work() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE (TABLE job); END $$;
\clients 1 1
SELECT work()
SELECT current_user
\expect quiet
\counts undecidable=0
