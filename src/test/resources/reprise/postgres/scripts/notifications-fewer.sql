-- The trigger now sends its one payload for the first row only.
\schema
CREATE TABLE jobs (id int PRIMARY KEY);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY jobs; RETURN NEW; END';
CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake();
\clients 1 1
LISTEN jobs
INSERT INTO jobs VALUES (1)
INSERT INTO jobs VALUES (2)
SELECT pg_sleep(1.5)
\test
CREATE OR REPLACE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION wake();
\expect inconclusive
\says
the changed code of jobs, wake sends notifications
