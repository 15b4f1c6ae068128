-- A request that asks for its login gets the test URL's. Once a baseline has shown that nothing else differs, a change is caught.
\with no-superuser
\schema
CREATE FUNCTION price() RETURNS int LANGUAGE sql RETURN 1;
CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql
  AS $$ DECLARE name text; BEGIN EXECUTE 'SELECT ' || 'session_user' INTO name; RETURN name; END $$;
\clients 1 1
SELECT current_setting('session_authorization')
SHOW SESSION AUTHORIZATION
SELECT current_setting('role')
SHOW role
SELECT who()
SELECT price()
\clients 1 1 preferQueryMode=simple
SELECT current_setting('session_authorization')
\expect quiet
\counts undecidable=6
\says
ask for their login
\again
\test
CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE sql RETURN 2
\expect regressions
\counts mismatches=1
