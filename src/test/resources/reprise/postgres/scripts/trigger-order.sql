-- What a trigger leaves behind depends on the order in which it meets the rows.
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
\clients 1 1
SELECT listed()
UPDATE entries SET posted = true
SELECT * FROM ledger
\test
CREATE INDEX back ON entries (id DESC); CLUSTER entries USING back
\expect inconclusive
\counts mismatches=0 undecidable=2
