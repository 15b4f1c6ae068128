-- Mismatches from before a lock wait that ends the run are regressions all the same.
\schema
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS $$ SELECT 1 $$;
CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account SELECT i, 0 FROM generate_series(0, 3) i;
\clients 1 1
SELECT fee()
\clients 4 20
BEGIN
UPDATE account SET n = n + 1 WHERE id = :client
SELECT pg_sleep(0.01)
SELECT sum(n) FROM account
COMMIT
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS $$ SELECT 2 $$;
CREATE TABLE stats (n bigint); INSERT INTO stats VALUES (0);
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stats SET n = n + 1; RETURN NEW; END $$;
CREATE TRIGGER counting BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION tally();
\expect regressions
\counts mismatches=1
\says
waited for a lock
stats
held by the session of request
the trigger public.account.counting
