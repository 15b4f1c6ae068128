-- Each request gets the same SQLSTATE or rows as in production, and another message from its code.
\schema
CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'insufficient_funds'; END $$;
CREATE FUNCTION ship() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'late' USING ERRCODE = 'QM001', HINT = 'retry in 5 s'; END $$;
CREATE FUNCTION warn() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'low stock'; RETURN 1; END $$;
CREATE FUNCTION quiet() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE bills (id int PRIMARY KEY);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'order % is too big', NEW.id; END $$;
CREATE FUNCTION billed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'billed'; RETURN NULL; END $$;
CREATE TRIGGER refuse BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION refuse();
CREATE CONSTRAINT TRIGGER billed AFTER INSERT ON bills INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION billed();
\clients 1 1
SELECT pay()
SELECT ship()
SELECT warn()
SELECT quiet()
INSERT INTO orders DEFAULT VALUES
INSERT INTO bills VALUES (1)
\test
CREATE OR REPLACE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'account_closed'; END $$;
CREATE OR REPLACE FUNCTION ship() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'late' USING ERRCODE = 'QM001', HINT = 'retry in 50 s'; END $$;
CREATE OR REPLACE FUNCTION warn() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE OR REPLACE FUNCTION quiet() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'hello'; RETURN 1; END $$;
CREATE OR REPLACE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'order % is too small', NEW.id; END $$;
CREATE OR REPLACE FUNCTION billed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'refunded'; RETURN NULL; END $$;
\expect regressions P0001 QM001
\counts mismatches=6 undecidable=0
