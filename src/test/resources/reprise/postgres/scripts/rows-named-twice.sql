-- A batch names a row twice, and a function that writes is in a join's filter. The plan decides both.
\with row-changes
\schema
CREATE TABLE van (id int PRIMARY KEY, km int) WITH (autovacuum_enabled = off); INSERT INTO van SELECT i, 0 FROM generate_series(1, 50000) i; DELETE FROM van WHERE id > 50;
CREATE TABLE wanted (id int PRIMARY KEY); INSERT INTO wanted VALUES (1), (2); CREATE TABLE seen (km int);
CREATE FUNCTION see(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES ($1); RETURN true; END';
ANALYZE wanted;
\clients 1 1
UPDATE van SET km = x.km FROM (VALUES (1, 10), (2, 20), (1, 11)) x (id, km) WHERE van.id = x.id
UPDATE van SET km = x.km FROM unnest('{3,4,3}'::int[], '{1,2,3}'::int[]) x (id, km) WHERE van.id = x.id
WITH x (id, km) AS (VALUES ('5', 1), ('05', 2), ('6', 3)) UPDATE van SET km = x.km FROM x WHERE van.id = x.id::int
SELECT * FROM van WHERE id < 9
SELECT count(*) FROM van JOIN wanted USING (id) WHERE see(km)
SELECT count(*) FROM seen
\expect quiet
\counts undecidable<=4
