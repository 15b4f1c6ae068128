-- Code gets production's values, however many it draws.
\schema
CREATE SEQUENCE s;
CREATE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE a bigint := nextval('s'); BEGIN PERFORM nextval('s'); RETURN a; END $$;
\clients 1 2
SELECT reserve()
\test
CREATE OR REPLACE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;
\expect inconclusive
\says
draws from sequences in fewer places: reserve
