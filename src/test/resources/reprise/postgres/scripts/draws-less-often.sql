-- Code gets production's values however often it draws.
\schema
CREATE SEQUENCE s;
CREATE FUNCTION batch() RETURNS int LANGUAGE sql AS 'SELECT 5';
CREATE FUNCTION reserve() RETURNS void LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..5 LOOP PERFORM nextval('s'); END LOOP; END $$;
CREATE FUNCTION reserve_batch() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('s') FROM generate_series(1, batch()); END $$;
CREATE FUNCTION tidied() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('s') FROM generate_series(1, 2); RETURN 1; END $$;
\clients 1 1
SELECT reserve()
SELECT reserve_batch()
SELECT tidied()
\test
CREATE OR REPLACE FUNCTION batch() RETURNS int LANGUAGE sql AS 'SELECT 3';
CREATE OR REPLACE FUNCTION reserve() RETURNS void LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..3 LOOP PERFORM nextval('s'); END LOOP; END $$;
CREATE OR REPLACE FUNCTION tidied() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('s') FROM generate_series(1, 2); RETURN 2 - 1; END $$;
\expect inconclusive
\counts mismatches=0
\says
may now draw from sequences less often: reserve, reserve_batch
