-- Chance reaches other columns and rows in many ways. None of them is a mismatch.
\with row-changes
\schema
CREATE TABLE t (id int PRIMARY KEY, a float, b float, c text); INSERT INTO t SELECT i, 0, 0 FROM generate_series(1, 40) i;
CREATE TABLE u (id int PRIMARY KEY, a float, b float DEFAULT 0); INSERT INTO u SELECT i, 0 FROM generate_series(1, 40) i;
CREATE TABLE log (a float, b text);
CREATE VIEW dice AS SELECT id, random() AS a FROM u;
CREATE TABLE split (a float, n int) PARTITION BY RANGE (a);
CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (0.5); CREATE TABLE high PARTITION OF split DEFAULT;
CREATE TABLE parent (id int PRIMARY KEY, code float UNIQUE); INSERT INTO parent VALUES (1, 1);
CREATE TABLE child (id int PRIMARY KEY, code float REFERENCES parent (code) ON UPDATE CASCADE); INSERT INTO child VALUES (1, 1);
CREATE TABLE fired (id int PRIMARY KEY, a float, b float, c float, d float);
CREATE FUNCTION first() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  SELECT NEW.a AS x INTO r; NEW.b := r.x; IF NEW.a < 0.5 THEN NEW.d := 1; END IF; RETURN NEW; END $$;
CREATE FUNCTION second() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.c := NEW.b; RETURN NEW; END $$;
CREATE FUNCTION third() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (1, to_json(NEW)); RETURN NULL; END $$;
CREATE TRIGGER b BEFORE INSERT ON fired FOR EACH ROW EXECUTE FUNCTION second();
CREATE TRIGGER a BEFORE INSERT ON fired FOR EACH ROW EXECUTE FUNCTION first();
CREATE TRIGGER c AFTER INSERT ON fired FOR EACH ROW WHEN (NEW.c < 0.5) EXECUTE FUNCTION third();
CREATE TABLE bulk (id int PRIMARY KEY, a float);
CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log SELECT sum(a) FROM fresh; RETURN NULL; END $$;
CREATE TRIGGER total AFTER INSERT ON bulk REFERENCING NEW TABLE AS fresh EXECUTE FUNCTION total();
CREATE TABLE aliased (id int PRIMARY KEY, a float);
CREATE FUNCTION renamed() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n ALIAS FOR NEW; BEGIN n.a := random(); RETURN NEW; END $$;
CREATE TRIGGER renamed BEFORE INSERT ON aliased FOR EACH ROW EXECUTE FUNCTION renamed();
CREATE FUNCTION read_back() RETURNS void LANGUAGE sql AS 'UPDATE t SET a = random() WHERE id = 1; UPDATE u SET b = (SELECT a FROM t WHERE id = 1) WHERE id = 1; UPDATE t SET b = a WHERE id = 1';
CREATE FUNCTION store(x float) RETURNS int LANGUAGE sql AS 'UPDATE u SET a = x WHERE id = 2 RETURNING id';
CREATE FUNCTION late() RETURNS void LANGUAGE plpgsql AS $$ DECLARE x float := 0; BEGIN
  FOR i IN 1..2 LOOP UPDATE u SET a = x WHERE id = 3; x := random(); END LOOP; END $$;
CREATE FUNCTION counted() RETURNS void LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
  UPDATE t SET c = 'x' WHERE random() < 0.5; GET DIAGNOSTICS n = ROW_COUNT; INSERT INTO log VALUES (n); END $$;
CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE u SET b = b + 1 WHERE id = 4 RETURNING id';
CREATE FUNCTION qualified(x float) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  x := random(); UPDATE u SET a = qualified.x WHERE id = 6; END $$;
CREATE FUNCTION handed(OUT x float) LANGUAGE sql AS 'SELECT random()';
CREATE FUNCTION caught() RETURNS void LANGUAGE plpgsql AS $$ DECLARE x float := handed(); BEGIN
  BEGIN INSERT INTO log VALUES (1); x := 1 / floor(x * 2); EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES (2); END; END $$;
CREATE FUNCTION numbered(float) RETURNS void LANGUAGE plpgsql AS $$ BEGIN $1 := random(); UPDATE u SET a = $1 WHERE id = 7; END $$;
CREATE FUNCTION renumbered(x float) RETURNS void LANGUAGE plpgsql AS $$ BEGIN x := random(); UPDATE u SET a = $1 WHERE id = 7; END $$;
CREATE TABLE moved (id int PRIMARY KEY, a float, b float); INSERT INTO moved VALUES (1);
CREATE FUNCTION moving() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN OLD.a := random(); NEW.b := OLD.a; RETURN NEW; END $$;
CREATE TRIGGER moving BEFORE UPDATE ON moved FOR EACH ROW EXECUTE FUNCTION moving();
CREATE TABLE drawn (id serial PRIMARY KEY, a float, n bigint);
CREATE PROCEDURE early() LANGUAGE plpgsql AS $$ BEGIN IF random() < 0.5 THEN RETURN; END IF; INSERT INTO log VALUES (1); END $$;
\clients 1 4
UPDATE t SET a = d.a FROM dice d WHERE d.id = t.id
UPDATE t SET a = (SELECT a FROM dice WHERE id = 1), c = 'same'
WITH r AS (SELECT random() AS x) UPDATE t SET b = (SELECT x FROM r)
WITH r AS (UPDATE u SET a = random() RETURNING *) INSERT INTO log SELECT a FROM r
WITH r AS (UPDATE t SET a = :round WHERE random() < 0.5) UPDATE t SET b = :round WHERE random() < 0.5
UPDATE t SET a = u.id FROM u WHERE u.id = (SELECT ceil(random() * 40))
INSERT INTO log SELECT id FROM t ORDER BY random() LIMIT 3
INSERT INTO log SELECT random(), id FROM t ORDER BY 1 LIMIT 3
INSERT INTO log SELECT generate_series(0, (random() * 9)::int), 'x'
INSERT INTO log SELECT DISTINCT floor(random() * 40), 'x' FROM t
INSERT INTO log SELECT random(), row_number() OVER (ORDER BY random()) * id FROM t
INSERT INTO u (id, a) VALUES (ceil(random() * 80), 7) ON CONFLICT (id) DO UPDATE SET b = u.b + 1
INSERT INTO u VALUES (5, random()) ON CONFLICT (id) DO UPDATE SET b = excluded.a
INSERT INTO split SELECT random(), 1 FROM generate_series(1, 9)
UPDATE parent SET code = random()
INSERT INTO fired SELECT :round * 10 + i, random() FROM generate_series(1, 9) i
INSERT INTO bulk VALUES (:round, random())
INSERT INTO aliased VALUES (:round)
WITH r AS (UPDATE u SET a = random() WHERE id = 1 RETURNING a), s AS (INSERT INTO log VALUES ((SELECT a FROM r)) RETURNING a) SELECT store(a) FROM s
WITH r AS (SELECT random() AS x), s AS (SELECT x FROM r), v AS (UPDATE t SET a = x FROM s) SELECT 1
WITH r AS (SELECT random() AS x) SELECT store((SELECT x FROM r))
INSERT INTO log SELECT 1, to_json(j) FROM (SELECT random() AS x) j
INSERT INTO log SELECT 1, to_json(j.*) FROM (SELECT random() AS x) j
INSERT INTO log SELECT id FROM (SELECT ceil(random() * 80) AS id) j JOIN t USING (id)
INSERT INTO log SELECT id FROM (SELECT id, random() AS x FROM t) j WHERE x < 0.5
INSERT INTO log SELECT y FROM (SELECT random() AS x) j, LATERAL (SELECT x AS y) k
INSERT INTO log SELECT y FROM (SELECT x AS y FROM (SELECT random() AS x) j) k
INSERT INTO log SELECT 1 FROM (SELECT generate_series(0, (random() * 9)::int) AS x) j
INSERT INTO log SELECT (SELECT max(id * x) FROM t) FROM (SELECT random() AS x) j
INSERT INTO log SELECT id FROM (SELECT id, random() AS x FROM t) j ORDER BY x LIMIT 2
INSERT INTO log SELECT 1 FROM (SELECT store(random()) AS x) j WHERE x = 2
UPDATE t SET a = x FROM (SELECT random() AS x) j
SELECT read_back()
SELECT store(random())
UPDATE t SET c = store(random()) WHERE id = 1
SELECT late()
SELECT counted()
UPDATE t SET c = bump() WHERE random() < 0.5
CALL early()
SELECT qualified(0)
SELECT caught()
SELECT numbered(0)
SELECT renumbered(0)
UPDATE moved SET a = 1
INSERT INTO drawn (a, n) SELECT random(), id FROM t WHERE random() < 0.5
UPDATE t SET a = 0, b = x FROM handed() WHERE id = 9
UPDATE t SET c = 'now'::timestamptz WHERE id = 9
MERGE INTO t USING dice d ON d.id = t.id WHEN MATCHED THEN UPDATE SET a = d.a
SELECT *, (SELECT count(*) FROM log), (SELECT sum(code) FROM child) FROM t JOIN u USING (id)
\expect quiet
\counts undecidable<=196
\counts final_state="equal"
