-- What notices a fault of the test server, or someone else's work on it. See Disturbances.java.
CREATE TABLE IF NOT EXISTS reprise.foreign_writes (at timestamptz);
CREATE TABLE IF NOT EXISTS reprise.foreign_commands (tag text);
CREATE TABLE IF NOT EXISTS reprise.begun (kind text, id text, name text, definition text);
-- Recovery from a crash empties it.
CREATE UNLOGGED TABLE IF NOT EXISTS reprise.no_crash ();
INSERT INTO reprise.no_crash DEFAULT VALUES;
GRANT SELECT ON reprise.no_crash TO PUBLIC;

-- Ends a foreign session that is another attempt's. An error alone could be caught, or judged as a result.
CREATE OR REPLACE PROCEDURE reprise.end_if_replayed() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('reprise.run', true) <> '' THEN
    PERFORM pg_terminate_backend(pg_backend_pid());
    RAISE 'another replay has taken this database';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION reprise.note_foreign_write() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  CALL reprise.end_if_replayed();
  INSERT INTO reprise.foreign_writes VALUES (clock_timestamp());
  RETURN NULL;
END $$;

-- Has a table note each write from a session that is not this attempt's.
CREATE OR REPLACE PROCEDURE reprise.guard(relation regclass) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
  EXECUTE format('DROP TRIGGER IF EXISTS reprise_guard ON %1$s; CREATE TRIGGER reprise_guard'
    ' BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s'
    ' WHEN (current_setting(''reprise.run'', true) IS DISTINCT FROM %2$L)'
    ' EXECUTE FUNCTION reprise.note_foreign_write();'
    ' ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER reprise_guard', relation, {token});
END $$;

-- Guards the tables that this transaction has made, where there can be no event trigger. It waits for no lock. See TableMakers.java.
CREATE OR REPLACE PROCEDURE reprise.guard_made() LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  made oid;
BEGIN
  IF pg_stat_get_xact_tuples_inserted('pg_class'::regclass) = 0 OR current_setting('transaction_read_only')::boolean
    OR current_setting('reprise.run', true) IS DISTINCT FROM {token} OR EXISTS (SELECT FROM pg_event_trigger)
  THEN
    RETURN;
  END IF;
  FOR made IN SELECT DISTINCT c.oid FROM pg_locks JOIN pg_class c ON c.oid = relation
    WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND relkind IN ('r', 'p') AND relpersistence <> 't'
      AND relnamespace <> 'reprise'::regnamespace AND pg_has_role(relowner, 'USAGE')
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'reprise_guard')
  LOOP
    BEGIN
      CALL reprise.guard(made);
    EXCEPTION WHEN object_in_use OR insufficient_privilege THEN
      -- It has an open cursor or deferred checks, or is in a closed schema.
    END;
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  -- A site has closed pg_locks. The client's statement must not fail for that.
END $$;
GRANT EXECUTE ON PROCEDURE reprise.guard_made TO PUBLIC;

CREATE OR REPLACE FUNCTION reprise.note_foreign_command() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF {token} IN (current_setting('reprise.run', true), current_setting('reprise.preparing', true)) THEN
    RETURN;
  ELSIF TG_EVENT = 'sql_drop' THEN
    PERFORM FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary;
  ELSE
    PERFORM FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp';
  END IF;
  IF FOUND THEN
    CALL reprise.end_if_replayed();
    INSERT INTO reprise.foreign_commands VALUES (TG_TAG);
  END IF;
END $$;

-- Copies the guard of reprise.guarded to a table that this transaction has made. No event trigger sees that.
CREATE TABLE IF NOT EXISTS reprise.guarded ();
CALL reprise.guard('reprise.guarded');
CREATE OR REPLACE PROCEDURE reprise.copy_guard(relation oid) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  guard pg_trigger;
BEGIN
  SELECT * INTO STRICT guard FROM pg_trigger WHERE tgrelid = 'reprise.guarded'::regclass;
  guard.oid := pg_nextoid('pg_trigger', 'oid', 'pg_trigger_oid_index');
  guard.tgrelid := relation;
  INSERT INTO pg_trigger SELECT guard.*;
  INSERT INTO pg_depend VALUES ('pg_trigger'::regclass, guard.oid, 0, 'pg_class'::regclass, relation, 0, 'a'),
    ('pg_trigger'::regclass, guard.oid, 0, 'pg_proc'::regclass, guard.tgfoid, 0, 'n');
  UPDATE pg_class SET relhastriggers = true WHERE oid = relation;
END $$;

-- Guards the tables that the run makes. Beside event triggers that cannot be muted, that takes a superuser.
CREATE OR REPLACE FUNCTION reprise.guard_new() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  made oid;
  usual text := current_setting('session_replication_role');
  modes "char"[] := ARRAY(SELECT evtenabled FROM pg_event_trigger WHERE evtname !~ '^reprise_(cut_off|commands|drops|tables)$');
BEGIN
  FOR made IN SELECT DISTINCT objid FROM pg_event_trigger_ddl_commands()
    WHERE object_type = 'table' AND schema_name <> 'pg_temp' AND command_tag = TG_TAG AND NOT in_extension
      AND current_setting('reprise.run', true) = {token}
  LOOP
    IF modes && '{A,R}' THEN
      IF has_table_privilege('pg_trigger', 'INSERT') THEN
        CALL reprise.copy_guard(made);
      END IF;
      CONTINUE;
    END IF;
    PERFORM set_config('session_replication_role', 'replica', true) WHERE 'O' = ANY (modes);
    CALL reprise.guard(made);
    PERFORM set_config('session_replication_role', usual, true) WHERE 'O' = ANY (modes);
  END LOOP;
END $$;

DO $$
BEGIN
  DROP EVENT TRIGGER IF EXISTS reprise_commands;
  DROP EVENT TRIGGER IF EXISTS reprise_drops;
  DROP EVENT TRIGGER IF EXISTS reprise_tables;
  CREATE EVENT TRIGGER reprise_commands ON ddl_command_end EXECUTE FUNCTION reprise.note_foreign_command();
  CREATE EVENT TRIGGER reprise_drops ON sql_drop EXECUTE FUNCTION reprise.note_foreign_command();
  CREATE EVENT TRIGGER reprise_tables ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
    EXECUTE FUNCTION reprise.guard_new();
  ALTER EVENT TRIGGER reprise_commands ENABLE ALWAYS;
  ALTER EVENT TRIGGER reprise_drops ENABLE ALWAYS;
  ALTER EVENT TRIGGER reprise_tables ENABLE ALWAYS;
EXCEPTION WHEN insufficient_privilege THEN
  -- The definitions at the run's end tell instead.
END $$;
