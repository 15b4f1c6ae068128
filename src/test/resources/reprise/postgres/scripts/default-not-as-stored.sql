-- A row does not show a random default's value if a trigger changed it, and no row is a view's own.
\schema
CREATE TABLE coupon (id int PRIMARY KEY, code text DEFAULT md5(random()::text));
CREATE FUNCTION tag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.code := 'X-' || NEW.code; RETURN NEW; END $$;
CREATE TRIGGER tag BEFORE INSERT ON coupon FOR EACH ROW EXECUTE FUNCTION tag();
CREATE TABLE visit (id int PRIMARY KEY, token uuid); CREATE VIEW open_visit AS TABLE visit; ALTER VIEW open_visit ALTER token SET DEFAULT gen_random_uuid();
\clients 1 1
INSERT INTO coupon (id) VALUES (1)
INSERT INTO coupon (id) VALUES (2) RETURNING code
SELECT code FROM coupon WHERE id = 1
INSERT INTO open_visit (id) VALUES (1)
TABLE visit
\expect inconclusive
\counts mismatches=0
\says
cannot be repeated exactly may be why these tables differ: public.coupon, public.visit
