-- A sequence starts ahead, and changed code burns one's values and sets another wrongly. No result shows any of it.
\schema
CREATE TABLE tag (id serial, name text UNIQUE); INSERT INTO tag (name) VALUES ('a'); CREATE SEQUENCE ahead; CREATE SEQUENCE invoice;
CREATE FUNCTION add_tag() RETURNS void LANGUAGE sql AS $$ INSERT INTO tag (name) SELECT 'a' WHERE NOT EXISTS (TABLE tag) $$;
CREATE FUNCTION new_year() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('invoice', 2000); END $$;
\clients 1 1
SELECT add_tag()
SELECT new_year()
SELECT nextval('ahead')
\test
ALTER SEQUENCE ahead RESTART WITH 1000;
CREATE OR REPLACE FUNCTION add_tag() RETURNS void LANGUAGE sql AS $$ INSERT INTO tag (name) VALUES ('a') ON CONFLICT DO NOTHING $$;
CREATE OR REPLACE FUNCTION new_year() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('invoice', 20); END $$
\expect inconclusive
\counts mismatches=0
\says
public.ahead would give 1000 next, and not 1
more values are drawn from the sequence public.tag_id_seq
public.invoice ends at 20, and not at 2000
