-- A membership that was granted in the capture decides what a later session may do.
\servers
CREATE ROLE clerk; CREATE ROLE readers;
\schema
GRANT USAGE ON SCHEMA public TO clerk;
CREATE TABLE item (id int PRIMARY KEY); GRANT SELECT ON item TO readers;
\clients 1 1
GRANT readers TO clerk
\clients 1 1
SET ROLE clerk
TABLE item
RESET ROLE
REVOKE readers FROM clerk
\expect inconclusive
\counts mismatches=0 undecidable=3
\says
undecidable
