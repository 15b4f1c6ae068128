\schema
CREATE TABLE t (id int PRIMARY KEY);
\clients 1 1
DO $$ BEGIN CREATE ROLE newcomer LOGIN PASSWORD 'hunter2'; END $$
GRANT SELECT ON t TO newcomer
\expect inconclusive
