-- What names a role that was made in the capture fails in a replay, and takes its session along.
\schema
GRANT USAGE ON SCHEMA public TO PUBLIC; CREATE TABLE item (id int PRIMARY KEY);
\clients 1 1
CREATE ROLE tenant_7
SELECT has_table_privilege('tenant_7', 'item', 'INSERT')
SELECT 'tenant_7'::regrole::text
BEGIN
SET LOCAL ROLE tenant_7
COMMIT
SELECT set_config('role', 'tenant_7', false)
INSERT INTO item VALUES (1)
RESET ROLE
GRANT SELECT ON item TO tenant_7
SET ROLE tenant_7
SELECT current_user
\expect inconclusive 42501
\counts mismatches=0
\says
undecidable
