-- A foreign key can set a column to its default, which here reads the clock. A cascade does not.
\schema
CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(0, 1009);
CREATE TABLE c (id int PRIMARY KEY, p int DEFAULT extract(microseconds FROM now())::int % 1000 REFERENCES p ON DELETE SET DEFAULT ON UPDATE SET DEFAULT);
INSERT INTO c SELECT i, 1000 + i FROM generate_series(0, 9) i;
CREATE TABLE kept (p serial REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO kept VALUES (1000), (1005);
\clients 1 3
DELETE FROM p WHERE id = 1000 + :round
UPDATE p SET id = -id WHERE id = 1005 + :round
SELECT * FROM c, kept
\expect consistent
\counts undecidable=0
