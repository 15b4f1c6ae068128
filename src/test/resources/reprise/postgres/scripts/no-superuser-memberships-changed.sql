-- The test URL's user keeps a role that the client's user loses, so SET ROLE still succeeds, other than in code.
\with row-changes no-superuser same-version
\servers
CREATE ROLE staff; CREATE ROLE spare; GRANT staff, spare TO shop, admin; CREATE ROLE boss
\schema
CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO staff; GRANT USAGE ON SCHEMA public TO staff;
CREATE FUNCTION work() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE staff; RETURN 1; END $$;
\clients 1 1
SELECT work()
SET ROLE staff
INSERT INTO t VALUES (1)
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION work() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE staff; RETURN 2; END $$
\expect regressions
\again
\test
CREATE OR REPLACE FUNCTION work() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE admin; RETURN 1; END $$
\expect regressions
\again
\test
CREATE OR REPLACE FUNCTION work() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE shop; RETURN 1; END $$
\expect inconclusive
\says
work() uses its session's login
\again
\test
RESET ROLE; REVOKE staff FROM shop
\expect regressions
\counts mismatches=1
\again
\test-server
GRANT staff, boss TO shop
\expect inconclusive
\says
shop may now take the role boss
\again
\test-server
REVOKE boss FROM shop
\test
RESET ROLE; REVOKE spare FROM shop
\expect inconclusive
\says
shop may no longer take the role spare
