-- A trigger that inserts a key only once keeps the look that comes first, also where its own rows' keys differ.
\with row-changes
\schema
CREATE EXTENSION citext;
CREATE TABLE parcel (id int PRIMARY KEY, tag citext, sent bool); INSERT INTO parcel VALUES (1, 'Red'), (2, 'red');
CREATE TABLE label (id int, tag text PRIMARY KEY, sent bool); INSERT INTO label VALUES (1, 'Blue'), (2, 'blue');
CREATE TABLE tag (name citext PRIMARY KEY);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO tag VALUES (NEW.tag) ON CONFLICT DO NOTHING; RETURN NULL; END';
CREATE TRIGGER note AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER note AFTER UPDATE ON label FOR EACH ROW EXECUTE FUNCTION note();
\clients 1 1
UPDATE parcel SET sent = true
UPDATE label SET sent = true
TABLE tag
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back; CREATE INDEX up ON label (id DESC); CLUSTER label USING up
\expect quiet
\counts undecidable<=2
