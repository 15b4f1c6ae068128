\schema
CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (a_id int CONSTRAINT k REFERENCES a DEFERRABLE INITIALLY DEFERRED);
\clients 1 1
INSERT INTO b VALUES (1)
\test
ALTER TABLE b DROP CONSTRAINT k
\expect regressions 23503
\counts mismatches=1 undecidable=0
