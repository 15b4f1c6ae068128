-- The client may not see the sequences that a trigger and an identity draw from.
\servers
CREATE ROLE audited
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE audit (id bigserial PRIMARY KEY, at timestamptz DEFAULT now(), new jsonb); CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY (CACHE 7), n int);
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN INSERT INTO audit (new) VALUES (to_jsonb(NEW)); RETURN NULL; END';
CREATE TRIGGER log AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION log(); GRANT USAGE ON SCHEMA public TO audited; GRANT ALL ON t, audit, events TO audited;
\clients 4 20
SET ROLE audited
UPDATE t SET n = n + 1 WHERE id = :any
BEGIN
UPDATE t SET n = 0 WHERE id = 0
INSERT INTO t VALUES (1000 + :client * 100 + :round, 0), (2000 + :client * 100 + :round, 0)
INSERT INTO events (n) VALUES (:round), (:client)
UPDATE t SET n = n + 1 WHERE id = :any
COMMIT
SELECT * FROM audit ORDER BY id DESC LIMIT 3
\expect consistent
