-- Clocks and UUIDs that a write stores as they are. Row changes show them, so nothing is mended or in doubt,
-- and what is computed beside them or from them is tested.
\with row-changes
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE parcel (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), tag int UNIQUE, cents int, at timestamptz,
  local timestamp(3), code text, seen timestamptz DEFAULT clock_timestamp());
CREATE TABLE history (tag int, due timestamptz);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO history VALUES (NEW.tag, NEW.at + interval '1 hour'); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT OR UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION note();
CREATE TABLE lane (tag int PRIMARY KEY); INSERT INTO lane VALUES (1), (2);
\clients 1 1
SET TimeZone = 'Asia/Kathmandu'
INSERT INTO parcel (id, tag, at) VALUES (gen_random_uuid(), 1, clock_timestamp()), (pg_catalog.gen_random_uuid(), 2, clock_timestamp()) RETURNING *
BEGIN
UPDATE parcel SET cents = price(tag), at = clock_timestamp(), code = gen_random_uuid() WHERE tag = 1
UPDATE parcel SET at = statement_timestamp()
UPDATE parcel SET at = clock_timestamp() WHERE tag = 0
COMMIT
UPDATE parcel SET local = clock_timestamp() WHERE tag = 2 RETURNING local
INSERT INTO parcel (id, tag, at) VALUES (gen_random_uuid(), 2, clock_timestamp()), (gen_random_uuid(), 3, clock_timestamp()) ON CONFLICT (tag) DO UPDATE SET at = excluded.at, seen = excluded.seen
INSERT INTO parcel (tag) VALUES (3) ON CONFLICT (tag) DO UPDATE SET at = clock_timestamp()
INSERT INTO parcel (tag) SELECT tag FROM lane ON CONFLICT (tag) DO UPDATE SET cents = parcel.cents + 1
INSERT INTO parcel (tag) SELECT generate_series(3, 5) ON CONFLICT (tag) DO UPDATE SET cents = 7
INSERT INTO parcel (tag, at) SELECT tag + 10, clock_timestamp() FROM lane WHERE tag = 1
SELECT * FROM parcel ORDER BY tag
SELECT * FROM history ORDER BY tag, due
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\again
\test
CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at := NEW.at + interval '1 s'; RETURN NEW; END $$;
CREATE TRIGGER delay BEFORE UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION delay()
\expect regressions
