-- No session listens. A rule that notified is dropped, and a setting keeps two triggers from firing.
\servers
CREATE ROLE quiet LOGIN PASSWORD 'x'
\schema
CREATE EXTENSION tcn; CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE d (id int);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY jobs; RETURN NEW; END';
CREATE TRIGGER t AFTER INSERT ON a FOR EACH ROW EXECUTE FUNCTION wake();
CREATE TRIGGER t AFTER INSERT ON b FOR EACH ROW EXECUTE FUNCTION triggered_change_notification();
CREATE RULE tell AS ON INSERT TO d DO ALSO NOTIFY jobs;
GRANT USAGE ON SCHEMA public TO quiet; GRANT ALL ON a TO quiet;
\clients 1 1 user=quiet password=x
INSERT INTO a VALUES (1)
\test
DROP RULE tell ON d; ALTER ROLE quiet SET session_replication_role = replica
\expect inconclusive
\says
the changed code of a, b sends notifications
the changed rule public.d.tell sends notifications
