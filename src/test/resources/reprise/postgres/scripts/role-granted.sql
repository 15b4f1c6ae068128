-- A membership that was granted in the capture decides what a later session may do.
\servers
CREATE ROLE clerk; CREATE ROLE writers;
\schema
GRANT USAGE ON SCHEMA public TO clerk;
CREATE TABLE item (id int PRIMARY KEY); GRANT INSERT ON item TO writers;
\clients 1 1
GRANT writers TO clerk
\clients 1 1
SET ROLE clerk
INSERT INTO item VALUES (1)
\expect inconclusive
\counts mismatches=0 undecidable=2
\says
undecidable
