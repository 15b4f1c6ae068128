-- A later draw gets production's value and moves the sequence there, so its last position shows nothing.
\schema
CREATE SEQUENCE invoice;
CREATE FUNCTION new_year() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('invoice', 2000); END $$;
\clients 1 1
SELECT new_year()
SELECT nextval('invoice')
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION new_year() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('invoice', 20); END $$
\expect inconclusive
\says
may now set a sequence elsewhere: new_year
