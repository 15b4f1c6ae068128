-- A commit checks deferred keys, and waits for others' locks as it does.
\schema
CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents SELECT generate_series(1, 20);
CREATE TABLE children (id bigserial PRIMARY KEY, k int UNIQUE, parent int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
\clients 6 40
BEGIN
SELECT * FROM parents WHERE id = :any FOR UPDATE
SELECT pg_sleep(0.002)
COMMIT
BEGIN
INSERT INTO children (k, parent) VALUES (:client * 100 + :round + 1, :any)
UPDATE children SET k = -k WHERE k = :client * 100 + :round + 1
COMMIT
INSERT INTO children (parent) VALUES (:any)
BEGIN
INSERT INTO children (parent) VALUES (:any)
SET CONSTRAINTS ALL IMMEDIATE
COMMIT
\expect consistent
