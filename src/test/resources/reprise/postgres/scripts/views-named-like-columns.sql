-- Each view has a column that is named like the other.
\schema
CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 5);
CREATE VIEW price AS SELECT id, id * 2 AS tax FROM item;
CREATE VIEW tax AS SELECT id, price FROM item;
\clients 1 1
UPDATE tax SET price = price + 1
SELECT * FROM price
\expect consistent
\counts mismatches=0 undecidable=0
