-- A stop ends although code may write a made-up value to a table that the catalog lacks: one that is gone, or one of the server's own.
\schema
CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE orders (id int);
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN IF NEW.id < 0 THEN INSERT INTO debug_log VALUES (clock_timestamp()); END IF; RETURN NEW; END $$;
CREATE TRIGGER log AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log();
CREATE FUNCTION tidy(really bool) RETURNS void LANGUAGE plpgsql
  AS $$ BEGIN IF really THEN DELETE FROM pg_enum WHERE enumlabel = 'b' AND enumtypid = 'mood'::regtype; END IF; END $$;
\clients 1 1
INSERT INTO orders VALUES (1)
SELECT count(*) FROM orders
SELECT tidy(false)
\expect consistent
