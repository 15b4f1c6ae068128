-- Messages show a key that a failed insert drew, a random value, and whichever bad row came first.
\schema
CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE bills (id int PRIMARY KEY);
CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'one'), (2, 'two');
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'order % is too big', NEW.id; END $$;
CREATE TRIGGER refuse BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION refuse();
CREATE FUNCTION billed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'lot %', random(); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER billed AFTER INSERT ON bills INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION billed();
CREATE FUNCTION deny(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'not %', $1 USING ERRCODE = 'QM001'; END $$;
\clients 1 1
INSERT INTO orders DEFAULT VALUES
INSERT INTO bills VALUES (1)
SELECT deny(name) FROM t
UPDATE t SET name = deny(name)
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive P0001 QM001
\counts mismatches=0 undecidable=4
