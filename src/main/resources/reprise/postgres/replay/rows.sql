-- What a test database needs to take production's row changes. An edit is as in Edit.java.

-- One row for each step that wrote production's rows, or failed to.
CREATE TABLE IF NOT EXISTS reprise.applied (origin text, relation text, state text, problem text);
-- What each update or delete found in the columns that it replaced, and whether this run had written that row.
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

-- Runs a command on a table, whose checks, indexes and generated columns may call functions by bare names.
-- It runs as the table's owner. Where row security or a revoked right would stop that one, and the table
-- has no user's code, it runs as the caller.
CREATE OR REPLACE FUNCTION reprise.as_owner(relation regclass, command text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  runner name;
  is_trusted boolean;
  is_able boolean;
BEGIN
  SELECT proname, pg_has_role(relowner, current_user, 'MEMBER'),
    proname IS NOT NULL AND NOT (relrowsecurity AND relforcerowsecurity AND NOT rolbypassrls)
      AND has_schema_privilege(relowner, relnamespace, 'USAGE')
      AND (SELECT bool_and(has_table_privilege(relowner, c.oid, it)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS it)
  INTO runner, is_trusted, is_able
  FROM pg_class c JOIN pg_roles r ON r.oid = relowner LEFT JOIN pg_proc ON proname = ('run_as_' || relowner)::name
    AND pronamespace = 'reprise'::regnamespace AND proowner = relowner AND prosecdef
  WHERE c.oid = relation;
  IF is_trusted OR (NOT is_able AND NOT reprise.has_users_code(relation)) THEN
    runner := 'run';
  ELSIF runner IS NULL THEN
    RAISE insufficient_privilege USING MESSAGE = format('its code cannot be run as the owner of %s', relation);
  END IF;
  EXECUTE format('CALL reprise.%I($1)', runner) USING command;
  -- That code may have set another.
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
END $$;

-- Whether a write with triggers off and all columns given may call a lesser user's function.
CREATE OR REPLACE FUNCTION reprise.has_users_code(relation regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_depend d
      LEFT JOIN pg_operator o ON refclassid = 'pg_operator'::regclass AND o.oid = refobjid
      JOIN pg_proc p ON p.oid = CASE WHEN refclassid = 'pg_proc'::regclass THEN refobjid ELSE oprcode::oid END
    WHERE p.oid >= 16384 AND NOT pg_has_role(proowner, current_user, 'MEMBER') AND (classid, objid) IN (
      SELECT tableoid, oid FROM pg_class WHERE oid = relation
        OR oid IN (SELECT relid FROM pg_partition_ancestors(relation) UNION SELECT indexrelid FROM pg_index WHERE indrelid = relation)
      UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = relation
      UNION ALL SELECT tableoid, oid FROM pg_trigger WHERE tgrelid = relation AND tgenabled IN ('A', 'R')
        AND tgname <> 'reprise_guard'
      UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = relation OR contypid <> 0
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384)
      UNION ALL SELECT f.tableoid, f.oid FROM pg_attrdef f JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        WHERE adrelid = relation AND attgenerated <> ''));
END $$;

-- Has the session load the indexes of the edits' tables, so that planning a read of them calls no code.
CREATE OR REPLACE FUNCTION reprise.open_tables(edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reprise.as_owner(relation, format('SELECT FROM ONLY %s LIMIT 0', relation))
  FROM (SELECT DISTINCT to_regclass(edit->>'table') FROM jsonb_array_elements(edits) AS edit) AS tables (relation)
  WHERE EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND num_nonnulls(indexprs, indpred) > 0);
END $$;

-- Sets the path that planning a query of the table needs, as Digests.plan does. The caller sets it back.
CREATE OR REPLACE FUNCTION reprise.path_for(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_statistic_ext s JOIN pg_depend ON classid = s.tableoid AND objid = s.oid
      WHERE stxrelid = relation AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)) THEN
    PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', {schemas}, 'pg_temp'), true);
  END IF;
END $$;

-- The equality that a type's indexes use.
CREATE OR REPLACE FUNCTION reprise.equality(type regtype) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN format('OPERATOR(%s.=)', coalesce((SELECT oprnamespace::regnamespace::text
    FROM pg_operator o JOIN pg_amop ON amopopr = o.oid WHERE oprname = '=' AND oprleft = type AND oprright = type
    LIMIT 1), 'pg_catalog'));
END $$;

-- The columns that an edit gives, apart from those that the table computes.
CREATE OR REPLACE FUNCTION reprise.columns_of(edit jsonb) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT name FROM jsonb_object_keys(edit->'row') AS name WHERE NOT EXISTS (
    SELECT FROM pg_attribute
    WHERE attrelid = (edit->>'table')::regclass AND attname = name::name AND attgenerated <> ''));
END $$;

-- A column's type, or the one under its domains, which has the operators.
CREATE OR REPLACE FUNCTION reprise.base_type(relation regclass, col text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (WITH RECURSIVE types AS (
      SELECT t.oid, typbasetype FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = relation AND attname = col::name
      UNION ALL
      SELECT t.oid, t.typbasetype FROM types JOIN pg_type t ON t.oid = types.typbasetype)
    SELECT format_type(oid, -1) FROM types WHERE typbasetype = 0);
END $$;

-- A row with that key, or nulls. Its age is that of the transaction that wrote it.
CREATE OR REPLACE FUNCTION reprise.find(relation regclass, sought jsonb, is_unique boolean, columns text[],
  OUT place tid, OUT age int, OUT cells jsonb) LANGUAGE plpgsql AS $$
DECLARE
  query text := format('SELECT ctid, age(xmin), jsonb_object($1, ARRAY[%s]::text[]) FROM ONLY %s WHERE %s ORDER BY 2 LIMIT 1',
    (SELECT string_agg(format('reprise.printed(%I)', name), ',') FROM unnest(columns) AS name),
    relation,
    (SELECT string_agg(CASE WHEN is_unique
        THEN format('%1$I::%3$s %4$s %2$L::%3$s', key, value, type, reprise.equality(type::regtype))
        ELSE format('reprise.printed(%I) IS NOT DISTINCT FROM %L', key, value) END, ' AND ')
      FROM jsonb_each_text(sought), coalesce(reprise.base_type(relation, key), 'text') AS type));
BEGIN
  PERFORM reprise.path_for(relation);
  EXECUTE query INTO place, age, cells USING columns;
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
END $$;

CREATE OR REPLACE FUNCTION reprise.set_columns(edit jsonb, place tid, columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF columns <> '{}' THEN
    PERFORM reprise.as_owner((edit->>'table')::regclass,
      format('UPDATE ONLY %s SET %s WHERE ctid = %L', (edit->>'table')::regclass,
        (SELECT string_agg(format('%I = %L', name, edit->'row'->>name), ',') FROM unnest(columns) AS name), place));
  END IF;
END $$;

-- Finds the row that an edit is for by its unique key, and keeps what the edit is about to replace.
CREATE OR REPLACE FUNCTION reprise.note_old_row(edit jsonb) RETURNS tid LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  old record := reprise.find(relation, edit->'key', true, CASE edit->>'kind' WHEN 'delete'
    THEN ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped
      AND attgenerated <> 'v')
    ELSE reprise.columns_of(edit) END);
BEGIN
  INSERT INTO reprise.overwritten
  SELECT (edit->'position')::bigint, edit->>'table', edit->'key', old.cells, old.age < age(began)
  FROM reprise.rows_run WHERE old.place IS NOT NULL;
  RETURN old.place;
END $$;

-- Finds the rows for the edits from one number to another that have no unique key, in one scan of
-- each table. Their keys are whole rows, so to find one is to compare it. Equal keys get a row each.
CREATE OR REPLACE FUNCTION reprise.keyless_rows(list jsonb, first int, last int) RETURNS tid[]
LANGUAGE plpgsql SET search_path = pg_catalog SET enable_nestloop = off AS $$
DECLARE
  places tid[] := array_fill(NULL::tid, ARRAY[last - first + 1], ARRAY[first]);
  part record;
  hit record;
BEGIN
  FOR part IN
    SELECT (list->n->>'table')::regclass AS relation, array_agg(n) AS numbers, array_agg(list->n->'key') AS keys
    FROM generate_series(first, last) AS n
    WHERE list->n->>'kind' <> 'insert' AND NOT (list->n->'unique')::boolean GROUP BY 1
  LOOP
    FOR hit IN EXECUTE (SELECT format($query$
        WITH sought AS (SELECT n, ARRAY[%s] COLLATE "C" AS cells FROM unnest($1, $2) AS edits (n, key)),
          present AS (SELECT ctid AS place, ARRAY[%s] COLLATE "C" AS cells FROM ONLY %s WHERE true %s)
        SELECT n, place
        FROM (SELECT *, row_number() OVER (PARTITION BY cells ORDER BY n) FROM sought) AS s
          JOIN (SELECT *, row_number() OVER (PARTITION BY cells) FROM present
            WHERE cells IN (SELECT cells FROM sought)) AS p USING (cells, row_number)
        $query$,
        string_agg(format('key->>%L', name), ',' ORDER BY name),
        string_agg(format('CASE num_nulls(%I) WHEN 0 THEN concat(%1$I) COLLATE "C" END', name), ',' ORDER BY name),
        part.relation,
        -- These let an index spare the scan.
        string_agg(format('AND (%I = ANY (%L::%s[]) OR %1$I IS NULL)', name,
            ARRAY(SELECT DISTINCT key->>name FROM unnest(part.keys) AS key), type), ' ')
          FILTER (WHERE type ~ '^(smallint|integer|bigint|text|character varying|uuid|date|timestamp [a-z ]*)$'))
      FROM jsonb_object_keys(part.keys[1]) AS name, reprise.base_type(part.relation, name) AS type)
      USING part.numbers, part.keys
    LOOP
      places[hit.n] := hit.place;
    END LOOP;
  END LOOP;
  RETURN places;
END $$;

-- The columns that an update need not assign, and must not. Under a BEFORE UPDATE row trigger, even one that
-- is off, the server locks out foreign keys' checks for any unique column that is assigned.
CREATE OR REPLACE FUNCTION reprise.unchanged_keys(edit jsonb, columns text[]) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  before_update_of_row CONSTANT int := 19;
  old jsonb := edit->'key';
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgtype & before_update_of_row = before_update_of_row) THEN
    RETURN '{}';
  ELSIF (edit->'unique')::boolean THEN
    old := (reprise.find(relation, edit->'key', true, columns)).cells;
  END IF;
  RETURN ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND old->attname::text = edit->'row'->attname::text
    AND EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND indisunique AND attnum = ANY (indkey)));
END $$;

-- The place is that of the row to update or delete, if it has no unique key.
CREATE OR REPLACE FUNCTION reprise.make(edit jsonb, place tid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  columns text[] := reprise.columns_of(edit);
BEGIN
  IF edit->>'kind' = 'insert' THEN
    PERFORM reprise.as_owner(relation, (SELECT format('INSERT INTO %s %s', relation, coalesce(
        '(' || string_agg(quote_ident(name), ',') || ') OVERRIDING SYSTEM VALUE VALUES ('
          || string_agg(quote_nullable(edit->'row'->>name), ',') || ')', 'DEFAULT VALUES'))
      FROM unnest(columns) AS name));
    RETURN;
  END IF;
  IF (edit->'unique')::boolean THEN
    place := reprise.note_old_row(edit);
  END IF;
  IF place IS NULL THEN
    RAISE no_data_found USING MESSAGE = format('the row %s is missing', edit->'key');
  ELSIF edit->>'kind' = 'delete' THEN
    PERFORM reprise.as_owner(relation, format('DELETE FROM ONLY %s WHERE ctid = %L', relation, place));
  ELSE
    -- An update that changes nothing must still make a new version of its row.
    PERFORM reprise.set_columns(edit, place, coalesce(nullif(
      ARRAY(SELECT unnest(columns) EXCEPT SELECT unnest(reprise.unchanged_keys(edit, columns))), '{}'), columns));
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

-- Makes all the edits or none, and tells which. Triggers and foreign keys are off, since their work
-- is among the edits. So are the checks that RowFunctions.java has lifted.
CREATE OR REPLACE FUNCTION reprise.apply(key text, origin text, edits bytea) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  list jsonb := convert_from(edits, 'UTF8');
  last int := jsonb_array_length(list) - 1;
  edit jsonb;
  places tid[];
  searched_at int := -last;
BEGIN
  PERFORM reprise.require_key(key);
  BEGIN
    PERFORM reprise.turn_triggers_off(list), set_config('reprise.applying', 'on', true), reprise.open_tables(list);
    FOR n IN 0..last LOOP
      edit := list->n;
      IF edit->>'kind' <> 'insert' AND NOT (edit->'unique')::boolean AND places[n] IS NULL THEN
        -- An edit since the last search may have made the row. If that is common, look less far ahead.
        places := reprise.keyless_rows(list, n, least(last, n + 2 * (n - searched_at)));
        searched_at := n;
      END IF;
      PERFORM reprise.make(edit, places[n]);
    END LOOP;
    PERFORM set_config('session_replication_role', usual, true), set_config('reprise.applying', '', true);
    INSERT INTO reprise.applied VALUES (origin);
    RETURN true;
  EXCEPTION WHEN OTHERS THEN
    INSERT INTO reprise.applied VALUES (origin, edit->>'table', SQLSTATE, SQLERRM);
    RETURN false;
  END;
END $$;
