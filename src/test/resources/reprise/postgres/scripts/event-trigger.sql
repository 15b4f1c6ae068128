\schema
CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE ddl (tag text);
CREATE FUNCTION ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN IF to_regclass('public.ddl') IS NOT NULL THEN INSERT INTO public.ddl VALUES (tg_tag); END IF; END $$;
CREATE EVENT TRIGGER ddl ON ddl_command_end EXECUTE FUNCTION ddl();
\clients 1 1
SELECT count(*) FROM ddl
CREATE INDEX ON t (id)
SELECT count(*) FROM ddl
\expect consistent
