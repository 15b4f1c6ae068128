-- A new role or password that no statement depends on hides no regression.
\schema
CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
\clients 1 1
CREATE ROLE bystander_7 LOGIN
ALTER ROLE bystander_7 WITH PASSWORD 'hunter2' VALID UNTIL 'infinity'
CHECKPOINT
SET application_name = shop
SELECT id FROM item
\test
UPDATE item SET id = 2
\expect regressions
\counts mismatches=1 undecidable=3
