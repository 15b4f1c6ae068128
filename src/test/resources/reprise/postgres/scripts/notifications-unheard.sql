-- No session listens, so only the change to the code shows that the workers are no longer woken.
\schema
CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY);
CREATE FUNCTION send(int) RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('jobs', $1::text) $$;
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM send(NEW.id); RETURN NEW; END';
CREATE TRIGGER wake AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION wake();
\clients 1 1
INSERT INTO jobs VALUES (1)
\test
ALTER TABLE jobs DISABLE TRIGGER wake; ALTER TABLE other ADD note text
\expect inconclusive
\says
the changed code of jobs, send, wake sends notifications
