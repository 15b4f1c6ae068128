-- A loop over rows in no fixed order is in no doubt, if that order cannot matter.
\with row-changes
\schema
CREATE TABLE line (id int PRIMARY KEY, basket int, product int, quantity int, price numeric(8, 2));
INSERT INTO line VALUES (1, 1, 1, 2, 1.25), (2, 1, 2, 3, 2.50), (3, 1, 3, 1, 0.75), (4, 2, 4, -5, 1), (5, 2, 4, 7, 1);
CREATE TABLE stock (id int PRIMARY KEY, available int CHECK (available >= 0), sold int, last int);
INSERT INTO stock SELECT i, 20, 0, 0 FROM generate_series(1, 4) i;
CREATE FUNCTION reserve(b int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; units int := 0; BEGIN
  FOR r IN SELECT product, quantity FROM line WHERE basket = b LOOP
    UPDATE stock SET available = available - r.quantity WHERE id = r.product;
    units := units + r.quantity;
  END LOOP;
  RETURN units; END $$;
CREATE FUNCTION take(b int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; rest int; total int := 0; BEGIN
  FOR r IN SELECT * FROM line WHERE basket = b ORDER BY basket LOOP
    UPDATE stock SET available = available - r.quantity WHERE id = r.product AND available >= r.quantity RETURNING available INTO rest;
    IF NOT FOUND THEN RAISE 'none left of %', r.product; END IF;
    total := total + rest;
  END LOOP;
  RETURN total; END $$;
CREATE FUNCTION sell(b int) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE r record; total numeric := 0; BEGIN
  FOR r IN SELECT * FROM line WHERE basket = b LOOP
    UPDATE stock SET sold = sold + r.quantity WHERE id = r.product;
    total := total + r.quantity * r.price;
  END LOOP;
  RETURN total; END $$;
\clients 1 1
SELECT reserve(1)
SELECT take(1)
SELECT sell(1)
SELECT sell(2)
\test
CREATE INDEX back ON line (id DESC); CLUSTER line USING back
\expect consistent
\counts reach_percent=100.0
\again
\test
CREATE OR REPLACE FUNCTION reserve(b int) RETURNS int LANGUAGE sql AS $$
  UPDATE stock s SET available = available - 1 FROM line l WHERE l.basket = b AND s.id = l.product;
  SELECT sum(quantity)::int FROM line WHERE basket = b $$
\expect regressions
