-- Without the database's setting, the function would fail on an unchanged server.
\with no-superuser
\schema
CREATE TABLE zone AS SELECT 1 AS level;
CREATE FUNCTION total(level int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(level) FROM zone); END';
RESET ROLE;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET plpgsql.variable_conflict = use_variable', current_database()); END $$;
\clients 1 1
SELECT total(5)
\expect refused
\says
GRANT SET ON PARAMETER plpgsql.variable_conflict TO "admin"
\again
\test-server
GRANT SET ON PARAMETER plpgsql.variable_conflict TO admin
\expect consistent
