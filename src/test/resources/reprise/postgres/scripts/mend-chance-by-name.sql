-- Chance reaches a write through a label, a position, a declared cursor and the detail of an error.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, due timestamptz); INSERT INTO parcel SELECT generate_series(1, 20);
CREATE TABLE inspection (turn serial PRIMARY KEY, parcel int, lot float8);
CREATE FUNCTION dispatch() RETURNS void LANGUAGE plpgsql AS $$
DECLARE sent timestamptz; arrives timestamptz; arrival CURSOR FOR SELECT sent + '1 day';
BEGIN sent := clock_timestamp(); OPEN arrival; FETCH arrival INTO arrives; CLOSE arrival; UPDATE parcel SET due = arrives WHERE id = 1; END $$;
CREATE TABLE box (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), kg int CHECK (kg > 0)); CREATE TABLE refusal (why text);
CREATE TABLE crate (id serial PRIMARY KEY, kg int CHECK (kg > 0));
CREATE FUNCTION book(kg int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE why text; BEGIN INSERT INTO box (kg) VALUES (kg); RETURN 'booked';
EXCEPTION WHEN check_violation THEN GET STACKED DIAGNOSTICS why = PG_EXCEPTION_DETAIL; INSERT INTO refusal VALUES (why); RETURN why; END $$;
CREATE FUNCTION pack(kg int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE why text; BEGIN INSERT INTO crate (kg) VALUES (1), (kg); RETURN 'packed';
EXCEPTION WHEN check_violation THEN GET STACKED DIAGNOSTICS why = PG_EXCEPTION_DETAIL; RETURN why; END $$;
\clients 1 2
INSERT INTO inspection (parcel, lot) SELECT id, random() AS lot FROM parcel ORDER BY lot, id
INSERT INTO inspection (parcel, lot) SELECT id, random() FROM parcel ORDER BY 2, 1
INSERT INTO inspection (parcel, lot) SELECT id, random() FROM parcel ORDER BY random, id
SELECT dispatch()
SELECT book(0)
SELECT book(1)
SELECT pack(0)
SELECT pack(1)
SELECT * FROM inspection, parcel, refusal, box
\expect quiet
\counts undecidable<=16
