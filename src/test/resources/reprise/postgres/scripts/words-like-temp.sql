-- A column called temp does not make a schema change a temporary one.
\schema
CREATE TABLE readings (id int PRIMARY KEY, temp int); INSERT INTO readings SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE total (id int PRIMARY KEY, n int); INSERT INTO total VALUES (1, 0);
\clients 6 10
BEGIN
UPDATE readings SET temp = temp + 1 WHERE id = :any
UPDATE total SET n = n + 1 WHERE id = 1
COMMIT
CREATE INDEX i_:client_:round ON readings (temp)
DROP INDEX i_:client_:round
\expect consistent
