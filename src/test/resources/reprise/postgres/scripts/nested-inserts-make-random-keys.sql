-- A statement's own row has the lowest command ID, although a trigger's row got its default first.
\schema
CREATE TABLE orders (id serial PRIMARY KEY, kg int);
CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), what text);
CREATE TABLE entry (LIKE event INCLUDING ALL);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO event (what) VALUES (TG_OP); RETURN NEW; END';
CREATE TRIGGER audit BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION inner_entry() RETURNS text LANGUAGE sql AS $$INSERT INTO entry (what) VALUES ('inner') RETURNING what$$;
CREATE FUNCTION outer_entry() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO entry (what) SELECT 'after ' || it FROM inner_entry() AS it; END$$;
\clients 1 1
WITH o AS (INSERT INTO orders (kg) VALUES (1) RETURNING id) INSERT INTO event (what) SELECT 'placed ' || id FROM o
SELECT * FROM event ORDER BY what
SELECT outer_entry()
SELECT * FROM entry ORDER BY what
\expect inconclusive
\counts mismatches=0 undecidable<=4
