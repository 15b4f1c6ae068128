-- An insert that catches its duplicate waits for any writer of that row, and then goes on for a while.
-- So the first update must come before it, and the second must not keep it waiting.
\with row-changes
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE, visits int); INSERT INTO customers VALUES (1, 'a', 0);
CREATE FUNCTION add() RETURNS text LANGUAGE plpgsql AS $$ BEGIN INSERT INTO customers VALUES (2, 'a', 0); RETURN 'made';
  EXCEPTION WHEN unique_violation THEN PERFORM pg_sleep(1); RETURN 'found'; END $$;
\clients 1 1
BEGIN
UPDATE customers SET visits = 1 WHERE id = 1
@b SELECT add() &
SELECT pg_sleep(0.4)
COMMIT
SELECT pg_sleep(0.4)
BEGIN
UPDATE customers SET visits = 2 WHERE id = 1
@b SELECT price(visits) FROM customers
COMMIT
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
