-- What a test database needs to take production's row changes. An edit is as in Edit.java.

-- One row for each step that wrote production's rows, or failed to.
CREATE TABLE IF NOT EXISTS reprise.applied (origin text, relation text, state text, problem text);
-- What each update found in the columns that it wrote, and whether this run had written that row.
CREATE TABLE IF NOT EXISTS reprise.overwritten (position bigint, relation text, key jsonb, found jsonb,
  fresh boolean);
-- The hash of what a replay shows to write any row, and the transaction before its first.
CREATE TABLE IF NOT EXISTS reprise.rows_run (key bytea, began xid);
TRUNCATE reprise.applied, reprise.overwritten, reprise.rows_run;

CREATE OR REPLACE FUNCTION reprise.printed(anyelement) RETURNS text
LANGUAGE sql STABLE STRICT SET search_path = pg_catalog AS 'SELECT concat($1)';

CREATE OR REPLACE FUNCTION reprise.require_key(given text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM reprise.rows_run WHERE key = sha256(convert_to(given, 'UTF8'))) THEN
    RAISE insufficient_privilege;
  END IF;
END $$;

-- The columns that an edit gives, apart from those that the table computes.
CREATE OR REPLACE FUNCTION reprise.columns_of(edit jsonb) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT name FROM jsonb_object_keys(edit->'row') AS name WHERE NOT EXISTS (
    SELECT FROM pg_attribute
    WHERE attrelid = (edit->>'table')::regclass AND attname = name::name AND attgenerated <> ''));
END $$;

-- A row with that key, or nulls. Its age is that of the transaction that wrote it.
CREATE OR REPLACE FUNCTION reprise.find(relation regclass, sought jsonb, is_unique boolean, columns text[],
  OUT place tid, OUT age int, OUT cells jsonb) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('SELECT ctid, age(xmin), jsonb_object($1, ARRAY[%s]::text[]) FROM ONLY %s WHERE %s ORDER BY 2 LIMIT 1',
    (SELECT string_agg(format('reprise.printed(%I)', name), ',') FROM unnest(columns) AS name),
    relation,
    (SELECT string_agg(format(CASE WHEN is_unique THEN '%I = %L'
        ELSE 'reprise.printed(%I) IS NOT DISTINCT FROM %L' END, key, value), ' AND ')
      FROM jsonb_each_text(sought)))
  INTO place, age, cells USING columns;
END $$;

CREATE OR REPLACE FUNCTION reprise.set_columns(edit jsonb, place tid, columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF columns <> '{}' THEN
    EXECUTE format('UPDATE ONLY %s SET %s WHERE ctid = $1', (edit->>'table')::regclass,
      (SELECT string_agg(format('%I = %L', name, edit->'row'->>name), ',') FROM unnest(columns) AS name))
    USING place;
  END IF;
END $$;

-- Finds the row that an edit is for, and keeps what an update is about to overwrite.
CREATE OR REPLACE FUNCTION reprise.note_old_row(edit jsonb) RETURNS tid LANGUAGE plpgsql AS $$
DECLARE
  old record := reprise.find((edit->>'table')::regclass, edit->'key', (edit->'unique')::boolean,
    reprise.columns_of(edit));
BEGIN
  IF old.place IS NOT NULL AND edit->>'kind' = 'update' AND (edit->'unique')::boolean THEN
    INSERT INTO reprise.overwritten
    SELECT (edit->'position')::bigint, edit->>'table', edit->'key', old.cells, old.age < age(began)
    FROM reprise.rows_run;
  END IF;
  RETURN old.place;
END $$;

CREATE OR REPLACE FUNCTION reprise.make(edit jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  columns text[] := reprise.columns_of(edit);
  place tid;
BEGIN
  IF edit->>'kind' = 'insert' THEN
    EXECUTE (SELECT format('INSERT INTO %s %s', relation, coalesce(
        '(' || string_agg(quote_ident(name), ',') || ') OVERRIDING SYSTEM VALUE VALUES ('
          || string_agg(quote_nullable(edit->'row'->>name), ',') || ')', 'DEFAULT VALUES'))
      FROM unnest(columns) AS name);
    RETURN;
  END IF;
  place := reprise.note_old_row(edit);
  IF place IS NULL THEN
    RAISE no_data_found USING MESSAGE = format('the row %s is missing', edit->'key');
  ELSIF edit->>'kind' = 'delete' THEN
    EXECUTE format('DELETE FROM ONLY %s WHERE ctid = $1', relation) USING place;
  ELSE
    PERFORM reprise.set_columns(edit, place, columns);
  END IF;
END $$;

-- Only if there are any, since the session then plans all its statements again.
CREATE OR REPLACE FUNCTION reprise.turn_triggers_off(edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables oid[] := ARRAY(SELECT DISTINCT to_regclass(edit->>'table') FROM jsonb_array_elements(edits) AS edit);
BEGIN
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (tables) AND tgname <> 'reprise_guard')
    OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY (tables)) THEN
    PERFORM set_config('session_replication_role', 'replica', true);
  END IF;
END $$;

-- Makes all the edits or none, with triggers and foreign keys off: their work is among the edits.
CREATE OR REPLACE FUNCTION reprise.apply(key text, origin text, edits bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  list jsonb := convert_from(edits, 'UTF8');
  edit jsonb;
BEGIN
  PERFORM reprise.require_key(key);
  BEGIN
    PERFORM reprise.turn_triggers_off(list);
    FOR edit IN SELECT jsonb_array_elements(list) LOOP
      PERFORM reprise.make(edit);
    END LOOP;
    PERFORM set_config('session_replication_role', usual, true);
    INSERT INTO reprise.applied VALUES (origin);
  EXCEPTION WHEN OTHERS THEN
    INSERT INTO reprise.applied VALUES (origin, edit->>'table', SQLSTATE, SQLERRM);
  END;
END $$;

-- How many rows of these tables and their heirs this session has written, or null if it does not count.
CREATE OR REPLACE FUNCTION reprise.written(tables bytea) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (WITH RECURSIVE tree (part) AS (
      SELECT to_regclass(name)::oid FROM jsonb_array_elements_text(convert_from(tables, 'UTF8')::jsonb) AS name
      UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part)
    SELECT sum(pg_stat_get_xact_tuples_inserted(part) + pg_stat_get_xact_tuples_updated(part)
      + pg_stat_get_xact_tuples_deleted(part))
    FROM tree WHERE current_setting('track_counts')::boolean);
END $$;

CREATE OR REPLACE FUNCTION reprise.before_mending(key text, edits bytea, tables bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM reprise.require_key(key);
  PERFORM reprise.note_old_row(edit) FROM jsonb_array_elements(convert_from(edits, 'UTF8')::jsonb) AS edit
  WHERE edit->>'kind' = 'update' AND (edit->'unique')::boolean AND (edit->'check'->'first')::boolean;
  PERFORM set_config('reprise.written', reprise.written(tables)::text, true);
END $$;

-- Compares what a statement has just written with the edits, and answers as Mending.java expects.
-- Only if it has written those very rows, the values that are in doubt are replaced.
CREATE OR REPLACE FUNCTION reprise.mend(key text, origin text, edits bytea, tables bytea) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  list jsonb := convert_from(edits, 'UTF8');
  alike boolean := (reprise.written(tables) - nullif(current_setting('reprise.written'), '')::bigint
    = jsonb_array_length(list)) IS TRUE;
  patches jsonb[] := '{}';
  edit jsonb;
  own record;
  differing text[];
BEGIN
  PERFORM reprise.require_key(key);
  FOR edit IN SELECT e FROM jsonb_array_elements(list) AS e WHERE e->'check'->'left' <> 'null' LOOP
    -- Without a key, only a scan finds a row.
    IF NOT (edit->'unique')::boolean
      AND (edit->>'kind' <> 'insert' OR pg_relation_size(edit->>'table') > 1 << 20) THEN
      alike := false;
      CONTINUE;
    END IF;
    own := reprise.find((edit->>'table')::regclass, edit->'check'->'left', (edit->'unique')::boolean,
      reprise.columns_of(edit));
    IF (CASE edit->>'kind' WHEN 'delete' THEN own.place IS NOT NULL ELSE (own.age <= 0) IS NOT TRUE END) THEN
      IF (edit->'check'->'steady')::boolean THEN
        RETURN format('it did not %s the row %s of %s', edit->>'kind', edit->'check'->'left', edit->>'table');
      END IF;
      alike := false;
      CONTINUE;
    END IF;
    differing := ARRAY(SELECT c.key FROM jsonb_each(own.cells) AS c WHERE value <> edit->'row'->c.key);
    IF NOT edit->'check'->'open' ?& differing THEN
      RETURN (SELECT format('it wrote %s = %s for production''s %s, in the row %s of %s', name,
          coalesce(left(own.cells->>name, 40), 'NULL'), coalesce(left(edit->'row'->>name, 40), 'NULL'),
          edit->'check'->'left', edit->>'table')
        FROM unnest(differing) AS name WHERE NOT edit->'check'->'open' ? name LIMIT 1);
    ELSIF differing <> '{}' THEN
      patches := patches || jsonb_build_object('edit', edit, 'place', own.place, 'columns', differing);
    END IF;
  END LOOP;
  IF NOT alike OR patches = '{}' THEN
    RETURN CASE WHEN alike THEN 'same' ELSE 'other rows' END;
  END IF;
  PERFORM reprise.turn_triggers_off(list);
  PERFORM reprise.set_columns(patch->'edit', (patch->>'place')::tid,
    ARRAY(SELECT jsonb_array_elements_text(patch->'columns'))) FROM unnest(patches) AS patch;
  PERFORM set_config('session_replication_role', usual, true);
  INSERT INTO reprise.applied VALUES (origin);
  RETURN 'patched';
END $$;
