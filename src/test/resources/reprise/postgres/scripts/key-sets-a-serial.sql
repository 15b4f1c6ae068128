-- Nothing records the value that a foreign key's SET DEFAULT draws.
\schema
CREATE TABLE shelf (id int PRIMARY KEY); INSERT INTO shelf SELECT generate_series(0, 50);
CREATE SEQUENCE next_shelf;
CREATE TABLE box (id int PRIMARY KEY, shelf int DEFAULT nextval('next_shelf') REFERENCES shelf ON DELETE SET DEFAULT);
INSERT INTO box VALUES (1, 0);
\clients 1 1
DELETE FROM shelf WHERE id = 0
SELECT * FROM box
\expect consistent
\counts mismatches=0
