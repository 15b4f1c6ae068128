-- A sequence is named by its table and column.
\schema
CREATE TABLE orders (id serial PRIMARY KEY, n int); CREATE TABLE lines (orders int);
\clients 3 10
INSERT INTO orders (n) VALUES (1)
INSERT INTO lines (orders) VALUES (currval(pg_get_serial_sequence('orders', 'id')))
SELECT nextval(pg_get_serial_sequence('public.orders', 'id'))
\expect consistent
