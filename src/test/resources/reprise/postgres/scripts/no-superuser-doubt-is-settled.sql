-- An ANALYZE puts the capture in doubt, and a clock keeps every run from being consistent. A run with no mismatch still settles the doubt.
\with no-superuser
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE orders (id int PRIMARY KEY, shipped timestamptz); INSERT INTO orders VALUES (1);
\clients 1 1
@direct ANALYZE orders
SELECT price(10)
UPDATE orders SET shipped = statement_timestamp() WHERE id = 1
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect inconclusive
\says
would settle that
\again
\expect quiet
\counts undecidable=0 final_state="different"
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
