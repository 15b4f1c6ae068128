-- Code that runs for many rows leaves something else if those lie in another order. None of it is a mismatch.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, route int, kg int, loaded bool, step int); INSERT INTO parcel SELECT i, i % 2, i FROM generate_series(1, 9) i;
CREATE TABLE firsts (route int PRIMARY KEY, parcel int); CREATE TABLE starts (route int PRIMARY KEY, parcel int, n int);
CREATE TABLE lasts (route int PRIMARY KEY, parcel int); CREATE TABLE caught (route int PRIMARY KEY, parcel int);
CREATE TABLE route (id int PRIMARY KEY, size text, kg float8, heavy int); INSERT INTO route VALUES (0, '', 0), (1, '', 0);
CREATE TABLE stock (item int PRIMARY KEY, qty int); INSERT INTO stock VALUES (0, 9), (1, 9);
CREATE TABLE token (route int PRIMARY KEY); INSERT INTO token VALUES (0), (1);
CREATE TABLE seen (id int); CREATE TABLE wanted (id int PRIMARY KEY); INSERT INTO wanted VALUES (1), (2);
CREATE FUNCTION first(r int, p int) RETURNS void LANGUAGE sql AS 'INSERT INTO firsts VALUES (r, p) ON CONFLICT DO NOTHING';
CREATE FUNCTION start(r int, p int) RETURNS void LANGUAGE sql AS 'INSERT INTO starts VALUES (r, p, 1) ON CONFLICT (route) DO UPDATE SET n = starts.n + 1';
CREATE FUNCTION try(r int, p int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO caught VALUES (r, p); EXCEPTION WHEN unique_violation THEN NULL; END';
CREATE FUNCTION class(r int, w int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  IF w > 4 THEN UPDATE route SET size = 'large' WHERE id = r; ELSE UPDATE route SET size = 'small' WHERE id = r; END IF; END $$;
CREATE FUNCTION weigh(r int, p int) RETURNS void LANGUAGE sql AS 'UPDATE route SET heavy = (SELECT kg FROM parcel WHERE id = p) WHERE id = r';
CREATE FUNCTION add(r int, w int) RETURNS void LANGUAGE sql AS 'UPDATE route SET kg = kg + 1e15 / w ^ 9 WHERE id = r';
CREATE FUNCTION reserve(i int, n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = qty - n WHERE item = i AND qty >= n; RETURN found; END';
CREATE FUNCTION claim(r int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN DELETE FROM token WHERE route = r; RETURN found; END';
CREATE FUNCTION note_last() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN DELETE FROM lasts WHERE route = NEW.route; INSERT INTO lasts VALUES (NEW.route, NEW.id); RETURN NULL; END';
CREATE TABLE box (LIKE parcel INCLUDING ALL); INSERT INTO box TABLE parcel;
CREATE TRIGGER note_last AFTER UPDATE ON box FOR EACH ROW EXECUTE FUNCTION note_last();
CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM parcel WHERE kg > 0';
CREATE FUNCTION see(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES ($1); RETURN true; END';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
\clients 1 1
SELECT first(route, id) FROM parcel
TABLE firsts
SELECT start(route, id) FROM parcel
TABLE starts
SELECT try(route, id) FROM parcel
TABLE caught
SELECT class(route, kg) FROM parcel
SELECT weigh(route, id) FROM parcel
SELECT add(route, kg) FROM parcel
TABLE route
SELECT id, reserve(route, kg) FROM parcel
TABLE stock
SELECT id, claim(route) FROM parcel
UPDATE box SET loaded = true
TABLE lasts
SELECT * FROM ROWS FROM (ids(), generate_series(1, 9))
SELECT ids(), generate_series(1, 9)
SELECT EXISTS (SELECT FROM parcel WHERE see(kg) AND kg > 6 OR see(0) AND kg > 6)
SELECT count(*) FROM seen
SELECT fee(kg) FROM parcel WHERE id = 1
SELECT count(set_config('app.last', id::text, false)) FROM parcel
SELECT current_setting('app.last')
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back; CREATE INDEX back2 ON box (id DESC); CLUSTER box USING back2
\expect quiet
\counts undecidable<=15
\again
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 3';
\expect regressions
