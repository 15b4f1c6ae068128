-- Clocks and UUIDs that no row shows as they were made. Handing out the rows' values would give other rows.
\with row-changes
\schema
CREATE TABLE parcel (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), tag int UNIQUE, at timestamptz, code text);
INSERT INTO parcel (tag) SELECT generate_series(1, 300);
CREATE TABLE late (id int PRIMARY KEY, at timestamptz);
CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at := NEW.at + interval '1 s'; RETURN NEW; END $$;
CREATE TRIGGER delay BEFORE INSERT ON late FOR EACH ROW EXECUTE FUNCTION delay();
\clients 1 1
BEGIN
INSERT INTO parcel VALUES (gen_random_uuid(), 0)
INSERT INTO parcel SELECT gen_random_uuid(), -tag FROM parcel WHERE tag IN (1, 2)
COMMIT
INSERT INTO late VALUES (1, clock_timestamp())
UPDATE parcel SET at = clock_timestamp()
INSERT INTO parcel VALUES (gen_random_uuid(), 1) ON CONFLICT (tag) DO UPDATE SET code = excluded.id
INSERT INTO parcel (tag) VALUES (2) ON CONFLICT (tag) DO UPDATE SET code = to_json(excluded)
INSERT INTO parcel VALUES (gen_random_uuid(), 3), (gen_random_uuid(), 301) ON CONFLICT (tag) DO NOTHING
INSERT INTO parcel (tag) VALUES (4), (302) ON CONFLICT (tag) DO UPDATE SET code = 'again' WHERE parcel.tag < 0
SELECT * FROM parcel, late ORDER BY tag
\expect quiet
\counts undecidable<=7
\counts final_state="equal"
