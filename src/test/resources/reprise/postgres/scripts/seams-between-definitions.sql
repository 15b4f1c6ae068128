-- Later segments define temporary tables, and change tables that earlier ones have used.
\with row-changes segments same-version
\schema
CREATE TABLE items (id int PRIMARY KEY, kind int, price int);
CREATE TABLE events (at int, item int, PRIMARY KEY (at, item)) PARTITION BY RANGE (at);
CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (100);
INSERT INTO items SELECT n, n % 3, n FROM generate_series(1, 20) n;
\clients 2 10
UPDATE items SET price = price + 1 WHERE id = :any
SELECT sum(price) FROM items WHERE kind = 1
INSERT INTO events VALUES (:round, :client)
\clients 1 1
SEAMS
CREATE TEMP TABLE picked (id int PRIMARY KEY, price int)
INSERT INTO picked SELECT id, price FROM items WHERE kind = 2
SELECT sum(price) FROM picked
SEAMS
ALTER TABLE items ADD COLUMN stock int DEFAULT 5
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (100) TO (200)
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(price * stock) FROM items'
@direct CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (200) TO (300)
SEAMS
\clients 1 20
UPDATE items SET stock = stock + 1, kind = 1 WHERE id = :any
SELECT sum(price) FROM items WHERE kind = 1
INSERT INTO events VALUES (100 + :round, :client), (200 + :round, :client)
SELECT total(), count(*) FROM events
\expect consistent
