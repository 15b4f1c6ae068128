-- Each of these loops gives another result, or leaves other rows, in another order.
\with row-changes
\schema
CREATE TABLE line (id int PRIMARY KEY, product int, quantity int, share numeric(4, 1), weight float8);
INSERT INTO line VALUES (1, 1, 5, 1.5, 1e16), (2, 1, 7, -2.5, 1), (3, 1, 9, 0, -1e16), (4, 1, 2, 0, 1);
CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 10);
CREATE TABLE shelf (id int PRIMARY KEY, n int); INSERT INTO shelf VALUES (1, 9);
CREATE FUNCTION overwrites() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT * FROM line LOOP UPDATE stock SET n = r.quantity WHERE id = r.product; END LOOP; RETURN 1; END $$;
CREATE FUNCTION runs_out() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT * FROM line WHERE id < 4 LOOP UPDATE shelf SET n = n - r.quantity WHERE id = r.product AND n >= r.quantity; END LOOP; RETURN 1; END $$;
CREATE FUNCTION keeps_last() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; q int; BEGIN
  FOR r IN SELECT * FROM line LOOP q := r.quantity; END LOOP; RETURN q; END $$;
CREATE FUNCTION keeps_row() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  FOR r IN SELECT * FROM line LOOP NULL; END LOOP; RETURN r.quantity; END $$;
CREATE FUNCTION carries() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; q int := 0; s int := 0; BEGIN
  FOR r IN SELECT * FROM line LOOP s := s + q; q := r.quantity; END LOOP; RETURN s; END $$;
CREATE FUNCTION sees_its_sum() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; s int := 0; BEGIN
  FOR r IN SELECT * FROM line LOOP IF s < 8 THEN s := s + r.quantity; END IF; END LOOP; RETURN s; END $$;
CREATE FUNCTION leaves() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; s int := 0; BEGIN
  FOR r IN SELECT * FROM line LOOP s := s + r.quantity; EXIT; END LOOP; RETURN s; END $$;
CREATE FUNCTION rounds() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; s int := 0; BEGIN
  FOR r IN SELECT * FROM line WHERE id < 3 LOOP s := s + r.share; END LOOP; RETURN s; END $$;
CREATE FUNCTION floats() RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE r record; s numeric := 0; BEGIN
  FOR r IN SELECT * FROM line LOOP s := s + r.weight; END LOOP; RETURN s; END $$;
\clients 1 1
SELECT overwrites()
SELECT runs_out()
SELECT keeps_last()
SELECT keeps_row()
SELECT carries()
SELECT sees_its_sum()
SELECT leaves()
SELECT rounds()
SELECT floats()
\test
CREATE INDEX back ON line (id DESC); CLUSTER line USING back
\expect inconclusive
\counts mismatches=0 undecidable=9
