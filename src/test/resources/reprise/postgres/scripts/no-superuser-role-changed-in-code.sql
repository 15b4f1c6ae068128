-- The server checks these against the test URL's user, who has a role that the client lacks. Another session reads what they wrote.
\with no-superuser
\servers
CREATE ROLE staff; GRANT staff TO admin
\schema
CREATE TABLE log (id int PRIMARY KEY, who name DEFAULT current_user); GRANT ALL ON log TO PUBLIC; GRANT USAGE ON SCHEMA public TO PUBLIC;
CREATE FUNCTION become(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET ROLE %s', name); END $$;
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;
\clients 1 1
DO $$ BEGIN SET ROLE staff; EXCEPTION WHEN insufficient_privilege THEN NULL; END $$
INSERT INTO log VALUES (1)
@reader TABLE log
@b SELECT become('staff')
@c SELECT become('NONE')
@c SELECT current_user
@d SELECT run('SET ROLE staff')
@e SELECT set_config('session_authorization', 'shop', false)
\expect quiet 42501
\counts undecidable=0
\again
\expect quiet
\counts undecidable=0
