-- An AFTER trigger, and a routine's statements, insert in the order of their command IDs.
\schema
CREATE TABLE orders (id serial PRIMARY KEY, kg int);
CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), what text);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO event (what) VALUES (TG_OP); RETURN NEW; END';
CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION two() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO event (what) VALUES ('a'); INSERT INTO event (what) VALUES ('b'); END$$;
\clients 1 1
WITH o AS (INSERT INTO orders (kg) VALUES (1) RETURNING id) INSERT INTO event (what) SELECT 'placed ' || id FROM o
SELECT two()
SELECT * FROM event ORDER BY what
\expect consistent
