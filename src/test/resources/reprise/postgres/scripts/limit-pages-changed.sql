-- A LIMIT chooses among rows. It changes none, and reaches none that sorts after its last.
\schema
CREATE TABLE orders (id int PRIMARY KEY, created date, kg numeric); INSERT INTO orders SELECT g, date '2026-01-01' + g / 2, g FROM generate_series(1, 100) g;
CREATE FUNCTION price(kg numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT kg * 2';
CREATE FUNCTION urgency(date) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT $1 - date '2026-01-01' $$;
\clients 1 1 preferQueryMode=simple
SELECT id, price(kg) FROM orders ORDER BY created DESC LIMIT 3
SELECT id, price(kg) FROM orders ORDER BY created OFFSET 10 ROWS FETCH FIRST 4 ROWS ONLY
\clients 1 1 prepareThreshold=-1
SELECT id, price(kg) FROM orders ORDER BY created LIMIT 2 OFFSET 4
SELECT id FROM orders ORDER BY urgency(created) FETCH FIRST ROW ONLY
\test
CREATE OR REPLACE FUNCTION price(kg numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT kg * 200';
CREATE OR REPLACE FUNCTION urgency(date) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT date '2026-01-01' - $1 $$
\expect regressions
\counts mismatches=4 undecidable=0
