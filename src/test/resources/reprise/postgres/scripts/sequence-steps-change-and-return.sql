-- A sequence has a cache for a part of the capture, and another gets a new increment.
\with row-changes
\schema
CREATE TABLE orders (id serial PRIMARY KEY, n int); CREATE TABLE lines (id serial PRIMARY KEY, n int);
\clients 1 1
INSERT INTO lines (n) VALUES (1)
INSERT INTO lines (n) VALUES (2), (3)
ALTER SEQUENCE orders_id_seq CACHE 20
ALTER SEQUENCE lines_id_seq INCREMENT BY 50
INSERT INTO orders (n) VALUES (1)
@other INSERT INTO orders (n) VALUES (2)
INSERT INTO orders (n) VALUES (3)
INSERT INTO lines (n) VALUES (4), (5)
ALTER SEQUENCE orders_id_seq CACHE 1
SELECT * FROM orders ORDER BY id
SELECT * FROM lines ORDER BY id
\expect consistent
