-- The plan decides for which rows a join's filter raises its notices. Its rows are still compared, and so are the notices of one whole scan.
\schema
CREATE TABLE route (id int PRIMARY KEY, open bool); INSERT INTO route VALUES (1, true), (2, false);
CREATE TABLE parcel (id int PRIMARY KEY, route int); INSERT INTO parcel SELECT i, i FROM generate_series(1, 500) i;
CREATE FUNCTION weighed(id int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'weighed %', id; RETURN true; END $$;
\clients 1 1
SELECT p.id FROM route r JOIN parcel p ON p.route = r.id WHERE r.open AND (p.id < 0 OR weighed(0))
SELECT id FROM route WHERE weighed(id)
\test
CREATE INDEX ON parcel (route); ANALYZE
\expect quiet
\counts undecidable<=1
\again
\test
CREATE OR REPLACE FUNCTION weighed(id int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'weighed %', id; RETURN false; END $$
\expect regressions
\counts mismatches=2
