-- A new role or password that no statement depends on hides no regression.
\schema
CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
\clients 1 1
CREATE ROLE bystander_7 LOGIN
ALTER ROLE bystander_7 WITH PASSWORD 'hunter2' VALID UNTIL 'infinity'
CHECKPOINT
SET application_name = shop
SELECT shown(id) FROM item
\test
CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT -n'
\expect regressions
\counts mismatches=1 undecidable=3
