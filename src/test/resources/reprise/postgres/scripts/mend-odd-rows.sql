-- Rows that are hard to compare or to replace: by an enum's domain, one that the same transaction has
-- written, a large value that only production kept, a copy of a random default, and equal rows.
\with row-changes
\schema
CREATE TYPE side AS ENUM ('n', 's'); CREATE DOMAIN gate AS side;
CREATE TABLE door (id gate PRIMARY KEY, at timestamptz); INSERT INTO door VALUES ('n');
CREATE TABLE box (id int PRIMARY KEY, inspect boolean DEFAULT false);
CREATE TABLE label (id int PRIMARY KEY, image text, server int);
INSERT INTO label SELECT 1, string_agg(md5(g::text), ''), inet_server_port() FROM generate_series(1, 500) g;
CREATE TABLE parcel (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), code text); INSERT INTO parcel VALUES (1);
CREATE FUNCTION code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := left(NEW.token::text, 8); RETURN NEW; END';
CREATE TRIGGER code BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION code();
CREATE TABLE sample (lane int);
\clients 1 1
UPDATE door SET at = coalesce(clock_timestamp())
BEGIN
INSERT INTO box SELECT generate_series(1, 1000)
UPDATE box SET inspect = true WHERE id = (SELECT id FROM box ORDER BY random() LIMIT 1)
COMMIT
UPDATE label SET image = CASE WHEN server = inet_server_port() THEN image END WHERE id = 1
INSERT INTO parcel (id) VALUES (1), (2), (3) ON CONFLICT DO NOTHING
INSERT INTO sample SELECT floor(random() * 6) FROM generate_series(1, 600)
TABLE door
SELECT id FROM box WHERE inspect
SELECT length(image) FROM label
SELECT code FROM parcel WHERE id = 2
SELECT lane, count(*) FROM sample GROUP BY 1 ORDER BY 1
\expect quiet
\counts undecidable<=5
\counts final_state="equal"
\shows
it changed image, which production left unchanged
