-- Only the argument shows that this would lead back to the test URL's user.
\with no-superuser
\schema
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;
\clients 1 1 preferQueryMode=simple
SELECT run('SET ROLE NONE')
SELECT current_user
\expect consistent
