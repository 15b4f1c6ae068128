-- Sequences are left at their start, as after an upgrade by logical replication.
\schema
CREATE TABLE orders (id serial PRIMARY KEY, other int GENERATED ALWAYS AS IDENTITY, n int); INSERT INTO orders (n) SELECT generate_series(1, 50);
\clients 1 1
INSERT INTO orders (n) VALUES (0) RETURNING id
\test
ALTER SEQUENCE orders_id_seq RESTART; ALTER TABLE orders ALTER other RESTART WITH 7
\expect refused
\says
public.orders_id_seq would give 1 next, and not 51
public.orders_other_seq would give 7 next, and not 51
