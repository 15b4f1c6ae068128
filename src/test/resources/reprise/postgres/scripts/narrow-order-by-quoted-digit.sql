-- A quoted digit is a column's name, and no position.
\schema
CREATE TABLE sales (shop text, item text, "1" int);
INSERT INTO sales VALUES ('x', 'a', 10), ('x', 'b', 30), ('x', 'c', 20);
CREATE VIEW by_quarter AS SELECT shop, item, "1" FROM sales;
\clients 1 1
SELECT shop, item FROM by_quarter ORDER BY "1"
\test
CREATE OR REPLACE VIEW by_quarter AS SELECT shop, item, -"1" AS "1" FROM sales;
\expect regressions
