-- A lock wait that a change adds ends the run early, though the change lifts the timeout and catches a cancel.
\schema
CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account SELECT i, 0 FROM generate_series(0, 3) i;
\clients 4 20
BEGIN
UPDATE account SET n = n + 1 WHERE id = :client
SELECT pg_sleep(0.01)
SELECT sum(n) FROM account
COMMIT
\test
CREATE TABLE stats (n bigint); INSERT INTO stats VALUES (0);
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN UPDATE stats SET n = n + 1; RETURN NEW; EXCEPTION WHEN query_canceled THEN RETURN NEW; END $$;
CREATE TRIGGER counting BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tally();
\expect inconclusive
\counts mismatches=0
\says
waited for a lock that it did not wait for in production
held by the session of request
the trigger public.account.counting
