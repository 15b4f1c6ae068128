-- The trigger that made writers take turns is disabled, and SERIALIZABLE readers lose their index.
\schema
CREATE TABLE w (id int PRIMARY KEY, n int); INSERT INTO w VALUES (0, 0), (1, 0); CREATE INDEX by_n ON w (n);
CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
CREATE TRIGGER guard BEFORE UPDATE ON w FOR EACH ROW EXECUTE FUNCTION guard();
\clients 2 5
BEGIN ISOLATION LEVEL SERIALIZABLE
SELECT n, pg_sleep(0.1) FROM w WHERE id = :client
COMMIT
\test
ALTER TABLE w DISABLE TRIGGER guard; DROP INDEX by_n
\expect inconclusive
\counts mismatches=0
\says
no longer takes a lock as it did: w (pg_advisory_xact_lock(1))
the index w.by_n
