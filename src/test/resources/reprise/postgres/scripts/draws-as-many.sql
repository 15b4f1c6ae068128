-- Code that is rewritten, and draws as before, can be judged.
\schema
CREATE SEQUENCE s;
CREATE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE a bigint := nextval('s'); BEGIN RETURN a; END $$;
\clients 1 2
SELECT reserve()
\test
CREATE OR REPLACE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;
\expect consistent
