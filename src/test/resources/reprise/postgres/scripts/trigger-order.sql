-- What a trigger, a function or a default leaves behind, and which error a write gives,
-- depends on the order in which it meets the rows.
\schema
CREATE TABLE entries (id int PRIMARY KEY, posted bool DEFAULT false); INSERT INTO entries SELECT generate_series(1, 5);
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0);
CREATE TABLE ledger (entry int PRIMARY KEY, balance int);
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE b int; BEGIN
  UPDATE account SET balance = balance + NEW.id WHERE id = 1 RETURNING balance INTO b;
  INSERT INTO ledger VALUES (NEW.id, b); RETURN NULL; END $$;
CREATE TRIGGER post AFTER UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION post();
CREATE FUNCTION listed() RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE r record; t text := ''; BEGIN
  FOR r IN SELECT * FROM entries LOOP t := t || r.id; END LOOP; RETURN t; END $$;
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 5);
CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
CREATE TABLE numbers (id int PRIMARY KEY, n int); INSERT INTO numbers VALUES (1, 0);
CREATE FUNCTION take(int) RETURNS int LANGUAGE sql AS 'UPDATE counters SET n = n + $1 WHERE id = 1 RETURNING n';
CREATE FUNCTION number() RETURNS int LANGUAGE sql AS 'UPDATE public.numbers SET n = n + 1 WHERE id = 1 RETURNING n';
CREATE TABLE invoices (id int PRIMARY KEY, number int DEFAULT number());
CREATE TABLE picky (v int NOT NULL CHECK (v < 5));
\clients 1 1
INSERT INTO picky SELECT nullif(id, 1) FROM t
INSERT INTO invoices (id) SELECT id FROM t
SELECT * FROM invoices
UPDATE t SET v = take(id)
SELECT * FROM t
SELECT listed()
UPDATE entries SET posted = true
SELECT * FROM ledger
\test
CREATE INDEX back ON entries (id DESC); CLUSTER entries USING back;
CREATE INDEX t_back ON t (id DESC); CLUSTER t USING t_back
\expect inconclusive 23502
\counts mismatches=0 undecidable=5
