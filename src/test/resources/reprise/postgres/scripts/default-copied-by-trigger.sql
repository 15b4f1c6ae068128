-- A trigger copies a part of a default that was not recorded, which taints its column too.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), code text); INSERT INTO parcel VALUES (1);
CREATE FUNCTION code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := left(NEW.token::text, 8); RETURN NEW; END';
CREATE TRIGGER code BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION code();
\clients 1 1
INSERT INTO parcel (id) VALUES (1), (2), (3) ON CONFLICT DO NOTHING
SELECT code FROM parcel WHERE id = 2
\expect quiet
\counts undecidable<=1 final_state="different"
