-- A mended write's open columns are found through a trigger's arguments and a routine's float variables too.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, at timestamptz); CREATE TABLE history (LIKE parcel); CREATE TABLE total (text text);
CREATE TABLE stop (id int PRIMARY KEY, kg int); INSERT INTO stop SELECT i, i * i FROM generate_series(1, 999) i;
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE command text := format('INSERT INTO %I VALUES (%L, %L)', TG_ARGV[0], NEW.id, NEW.at); BEGIN EXECUTE command; RETURN NULL; END $$;
CREATE TRIGGER keep AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION keep('history');
CREATE FUNCTION add_up(rate float8) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO total SELECT sum(rate / kg) FROM stop; END';
\clients 1 1
INSERT INTO parcel VALUES (1, coalesce(clock_timestamp()))
SELECT add_up(0.37)
SELECT * FROM history, total
\test
CREATE INDEX back ON stop (id DESC); CLUSTER stop USING back
\expect quiet
\counts undecidable<=2
