-- A word such as now reads the clock when a field of an argument, or of a stored document, becomes a time. Other documents stay exact.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, state text, due timestamptz); INSERT INTO parcel SELECT generate_series(1, 5);
CREATE TABLE inbox (id int PRIMARY KEY, body jsonb); INSERT INTO inbox VALUES (1, '{"due": "now"}');
CREATE FUNCTION save(body jsonb) RETURNS void LANGUAGE plpgsql AS $$DECLARE t timestamptz := body ->> 'due'; BEGIN UPDATE parcel SET due = t WHERE id = 4; END$$;
CREATE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
CREATE TABLE hold (id int PRIMARY KEY, due timestamptz);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.due := TG_ARGV[0]; RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON hold FOR EACH ROW EXECUTE FUNCTION stamp('now');
\clients 1 1
INSERT INTO hold VALUES (1)
TABLE hold
UPDATE parcel SET due = b.due FROM (SELECT '{"due": "now()"}'::json AS j) p, LATERAL (SELECT due FROM json_to_record(p.j) AS _ (due timestamptz)) b WHERE id = 1
INSERT INTO parcel SELECT * FROM json_to_recordset('[{"id": 6, "due": "now"}]') AS _ (id int, state text, due timestamptz)
UPDATE parcel SET due = ('{"due": "now"}'::jsonb ->> 'due')::timestamptz WHERE id = 2
UPDATE parcel SET due = b.due FROM json_populate_record(NULL::parcel, '{"due": "now"}'::json) b WHERE parcel.id = 3
SELECT save('{"due": "now"}')
SELECT due FROM inbox, jsonb_to_record(body) b (due timestamptz)
SELECT shown(state), due FROM json_to_record('{"state": "leaves today", "due": "2024-01-01T10:00:00Z"}') b (state text, due timestamptz)
SELECT * FROM parcel ORDER BY id
\expect quiet
\counts undecidable<=7
\again
\test
CREATE OR REPLACE FUNCTION shown(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
\expect regressions
\counts mismatches=1
