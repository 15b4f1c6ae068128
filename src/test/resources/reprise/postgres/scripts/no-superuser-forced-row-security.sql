-- The test URL's user must see every row to compare and to mend them.
\with row-changes no-superuser same-version
\servers
ALTER ROLE admin BYPASSRLS
\schema
CREATE TABLE t (id int PRIMARY KEY, tenant int, at timestamptz); INSERT INTO t VALUES (1, 1), (2, 2);
ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (tenant = 1);
\clients 1 1
UPDATE t SET at = coalesce(clock_timestamp())
TABLE t
\accept
\expect consistent
\again
\test-server
ALTER ROLE admin NOBYPASSRLS
\expect refused
\says
ALTER ROLE "admin" BYPASSRLS
