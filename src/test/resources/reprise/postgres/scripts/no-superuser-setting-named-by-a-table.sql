-- The code spells out SET, and a table holds the rest, which leads back to the test URL's user.
\with no-superuser
\schema
CREATE TABLE job AS SELECT 'ROLE NONE' AS rest;
CREATE FUNCTION work() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET ' || (TABLE job); END $$;
\clients 1 1
SELECT work()
SELECT current_user
\expect quiet
\counts undecidable=0
