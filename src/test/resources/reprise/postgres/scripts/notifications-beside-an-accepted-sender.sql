-- One sender is undecidable and accepted. A changed function silences the channel's other sender.
\with row-changes
\schema
CREATE FUNCTION urgent() RETURNS boolean LANGUAGE sql AS 'SELECT true';
CREATE TABLE jobs (id int PRIMARY KEY);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF urgent() THEN PERFORM pg_notify('work', NEW.id::text); END IF; RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake();
\clients 1 1
LISTEN work
SELECT random(), pg_notify('work', random()::text)
INSERT INTO jobs VALUES (1)
INSERT INTO jobs VALUES (2)
SELECT pg_sleep(1.5)
\accept
\expect consistent
\again
\accept
\test
CREATE OR REPLACE FUNCTION urgent() RETURNS boolean LANGUAGE sql AS 'SELECT false'
\expect inconclusive
\says
2 of the 3 notifications that production's sessions got on the channel work were not sent
