-- Cuts off what a replayed request makes, in the same command and so before anything can call it.
CREATE OR REPLACE FUNCTION reprise.cut_off_new() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET session_replication_role = replica SET client_min_messages = error
SET standard_conforming_strings = on AS $body$
DECLARE
  -- An extension's script fires this too, before its types and operators are complete.
  made oid[] := ARRAY(SELECT unnest(ARRAY[c.objid, d.objid]) FROM pg_event_trigger_ddl_commands() c
    LEFT JOIN pg_depend d ON refclassid = c.classid AND refobjid = c.objid AND deptype = 'e'
    WHERE NOT in_extension AND current_setting('reprise.run', true) <> '');
  catalog json;
  command text;
BEGIN
  IF EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid = ANY (made) AND lanname = 'c') THEN
    EXECUTE {catalog} INTO catalog;
  END IF;
  FOR command IN EXECUTE {routines} USING made, ARRAY(SELECT routine->>'name'
    FROM json_array_elements(catalog->'routines') AS routine WHERE routine->>'language' = 'unknown c')
  LOOP
    EXECUTE command;
  END LOOP;
  FOR command IN EXECUTE {wrappers} || ' AND oid = ANY ($1)' USING made LOOP
    EXECUTE command;
  END LOOP;
END $body$;

DROP EVENT TRIGGER IF EXISTS reprise_cut_off;
CREATE EVENT TRIGGER reprise_cut_off ON ddl_command_end
  WHEN TAG IN ('CREATE EXTENSION', 'ALTER EXTENSION', 'CREATE FUNCTION', 'CREATE PROCEDURE',
    'CREATE FOREIGN DATA WRAPPER', 'ALTER FOREIGN DATA WRAPPER')
  EXECUTE FUNCTION reprise.cut_off_new();
ALTER EVENT TRIGGER reprise_cut_off ENABLE ALWAYS;
