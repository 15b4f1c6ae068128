-- A query that is in doubt runs in a savepoint, which must not take its cursor away.
\schema
CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 5), (2, 7);
CREATE FUNCTION open_items(c refcursor, col text) RETURNS refcursor LANGUAGE plpgsql AS $$ BEGIN OPEN c FOR EXECUTE format('SELECT id FROM item ORDER BY %I', col); RETURN c; END $$;
\clients 1 1
BEGIN
SELECT open_items('c', 'price')
FETCH ALL FROM c
CLOSE c
COMMIT
\expect consistent
