-- An event trigger that is enabled ALWAYS logs the clients' schema changes, and none of Reprise's.
\schema
CREATE TABLE audit (tag text); CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN
  IF TG_TAG = 'CREATE TABLE' THEN INSERT INTO public.audit VALUES (TG_TAG); END IF; END$$;
CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note(); ALTER EVENT TRIGGER note ENABLE ALWAYS;
\clients 1 1
CREATE TABLE parcel (id int)
TABLE audit
SELECT fee()
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=1
\again
\expect consistent
