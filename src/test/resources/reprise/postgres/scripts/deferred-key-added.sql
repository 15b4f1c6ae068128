-- A deferred key that now turns a commit away.
\schema
CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1); CREATE TABLE b (a_id int REFERENCES a INITIALLY DEFERRED, other int);
\clients 1 1
INSERT INTO b VALUES (1, 2)
\test
ALTER TABLE b ADD FOREIGN KEY (other) REFERENCES a INITIALLY DEFERRED
\expect regressions
\counts mismatches=1
