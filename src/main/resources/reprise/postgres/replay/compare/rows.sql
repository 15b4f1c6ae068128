-- What a test database needs to take production's row changes. An edit is as in Edit.java.

-- One row for each step that failed to write production's rows.
CREATE TABLE IF NOT EXISTS reprise.applied (origin text, relation text, state text, problem text);
ALTER TABLE reprise.applied REPLICA IDENTITY FULL;
-- What each update or delete found in the columns that it replaced, and whether this run had written that row.
-- A follower deletes those that it has checked. To give space back, a vacuum would lock the replay out.
CREATE TABLE IF NOT EXISTS reprise.overwritten (position bigint, relation text, key jsonb, found jsonb,
  fresh boolean) WITH (vacuum_truncate = off);
ALTER TABLE reprise.overwritten REPLICA IDENTITY FULL;
-- The hash of what a replay shows to write any row, and the transaction before its first.
CREATE TABLE IF NOT EXISTS reprise.rows_run (key bytea, began xid);
TRUNCATE reprise.applied, reprise.overwritten, reprise.rows_run;

-- Most tables have a function of their own, from per-table.sql. Dynamic SQL does what that cannot.
DO $$ BEGIN
  -- Its age is that of the transaction that wrote it.
  CREATE TYPE reprise.found_row AS (place tid, age int, cells jsonb);
  -- The columns that such a function prints, leaves to the table, inserts, may update, and finds a row by.
  CREATE TYPE reprise.prepared_table AS (columns text[], computed text[], inserted text[], settable text[], key text[],
    has_heirs boolean);
EXCEPTION WHEN duplicate_object THEN
END $$;

CREATE OR REPLACE FUNCTION reprise.printed(anyelement) RETURNS text
LANGUAGE sql STABLE STRICT SET search_path = pg_catalog AS 'SELECT concat($1)';

-- It is called immutable, so that a session reads it once.
CREATE OR REPLACE FUNCTION reprise.key_hash() RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (SELECT key FROM reprise.rows_run);
END $$;

CREATE OR REPLACE FUNCTION reprise.require_key(given text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (reprise.key_hash() = sha256(convert_to(given, 'UTF8'))) IS NOT TRUE THEN
    RAISE insufficient_privilege;
  END IF;
END $$;

-- Whether a table's owner has the caller's rights anyway, and whether it can write any row through its runner.
CREATE OR REPLACE FUNCTION reprise.rights_on(relation regclass,
  OUT owner oid, OUT runner name, OUT is_trusted boolean, OUT is_able boolean) LANGUAGE plpgsql AS $$
BEGIN
  SELECT relowner, proname, pg_has_role(relowner, current_user, 'MEMBER'),
    proname IS NOT NULL AND NOT (relrowsecurity AND relforcerowsecurity AND NOT rolbypassrls)
      AND has_schema_privilege(relowner, relnamespace, 'USAGE')
      AND (SELECT bool_and(has_table_privilege(relowner, c.oid, it)) FROM unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) AS it)
  INTO owner, runner, is_trusted, is_able
  FROM pg_class c JOIN pg_roles r ON r.oid = relowner LEFT JOIN pg_proc ON proname = ('run_as_' || relowner::text)::name
    AND pronamespace = 'reprise'::regnamespace AND proowner = relowner AND prosecdef
  WHERE c.oid = relation;
END $$;

-- Runs a command on a table, whose checks, indexes and generated columns may call functions by bare names.
-- It runs as the table's owner. Where row security or a revoked right would stop that one, and the table
-- has no user's code, it runs as the caller.
CREATE OR REPLACE FUNCTION reprise.as_owner(relation regclass, command text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  rights record := reprise.rights_on(relation);
  runner name := rights.runner;
BEGIN
  IF rights.is_trusted OR (NOT rights.is_able AND NOT reprise.has_users_code(relation)) THEN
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
        AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$'
      UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = relation OR contypid <> 0
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND atttypid >= 16384)
      UNION ALL SELECT f.tableoid, f.oid FROM pg_attrdef f JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
        WHERE adrelid = relation AND attgenerated <> ''));
END $$;

-- Has the session load a table's indexes, so that planning a read of it calls no code.
CREATE OR REPLACE FUNCTION reprise.open_table(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM reprise.as_owner(relation, format('SELECT FROM ONLY %s LIMIT 0', relation))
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
DECLARE
  relation regclass := edit->>'table';
  computed text[] := (reprise.prepared(relation)).computed;
BEGIN
  IF computed IS NULL THEN
    computed := ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attgenerated <> '');
  END IF;
  RETURN ARRAY(SELECT jsonb_object_keys((edit->'row') - computed));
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

-- The same by a unique key, with no user's code run as the caller.
CREATE OR REPLACE FUNCTION reprise.find_by_key(relation regclass, sought jsonb, columns text[]) RETURNS reprise.found_row
LANGUAGE plpgsql AS $$
DECLARE
  prepared reprise.prepared_table := reprise.prepared(relation);
BEGIN
  IF sought ?& prepared.key AND sought - prepared.key = '{}' AND columns <@ prepared.columns THEN
    RETURN reprise.on_table(relation, 'find', sought, columns, NULL);
  END IF;
  PERFORM reprise.open_table(relation);
  RETURN reprise.find(relation, sought, true, columns);
END $$;

CREATE OR REPLACE FUNCTION reprise.set_columns(edit jsonb, place tid, columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
BEGIN
  IF columns = '{}' THEN
    RETURN;
  ELSIF columns <@ (reprise.prepared(relation)).settable THEN
    PERFORM reprise.on_table(relation, 'update', edit->'row', columns, place);
  ELSE
    PERFORM reprise.as_owner(relation, format('UPDATE ONLY %s SET %s WHERE ctid = %L', relation,
      (SELECT string_agg(format('%I = %L', name, edit->'row'->>name), ',') FROM unnest(columns) AS name), place));
  END IF;
END $$;

-- Keeps what an edit is about to replace. A try's brief timeout is not for the lock that extends this table.
CREATE OR REPLACE FUNCTION reprise.note_overwritten(edit jsonb, old reprise.found_row) RETURNS reprise.found_row
LANGUAGE plpgsql SET lock_timeout = 0 AS $$
BEGIN
  INSERT INTO reprise.overwritten
  SELECT (edit->'position')::bigint, edit->>'table', edit->'key', old.cells, old.age < age(began)
  FROM reprise.rows_run WHERE old.place IS NOT NULL;
  RETURN old;
END $$;

-- Finds the row that an edit is for by its unique key, and notes it.
CREATE OR REPLACE FUNCTION reprise.old_row(edit jsonb) RETURNS reprise.found_row LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  columns text[] := CASE edit->>'kind' WHEN 'delete' THEN (reprise.prepared(relation)).columns ELSE reprise.columns_of(edit) END;
BEGIN
  IF columns IS NULL THEN
    columns := ARRAY(SELECT attname::text FROM pg_attribute
      WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v');
  END IF;
  RETURN reprise.note_overwritten(edit, reprise.find_by_key(relation, edit->'key', columns));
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
    WHERE list->n->>'kind' IN ('update', 'delete') AND NOT (list->n->'unique')::boolean GROUP BY 1
  LOOP
    PERFORM reprise.open_table(part.relation);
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
CREATE OR REPLACE FUNCTION reprise.unchanged_keys(relation regclass, old jsonb, new jsonb) RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND old->attname::text = new->attname::text
    AND EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND indisunique AND attnum = ANY (indkey)));
END $$;

-- The place is that of the row to update or delete, if it has no unique key.
CREATE OR REPLACE FUNCTION reprise.make(edit jsonb, place tid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  kind text := edit->>'kind';
  new jsonb := edit->'row';
  prepared reprise.prepared_table := reprise.prepared(relation);
  old reprise.found_row;
  columns text[];
BEGIN
  IF kind <> 'insert' THEN
    old := CASE WHEN (edit->'unique')::boolean THEN reprise.old_row(edit) ELSE (place, 0, edit->'key')::reprise.found_row END;
    IF old.place IS NULL THEN
      RAISE no_data_found USING MESSAGE = format('the row %s is missing', edit->'key');
    END IF;
  END IF;
  IF (CASE kind WHEN 'insert' THEN new ?& prepared.inserted AND new - prepared.columns = '{}'
      WHEN 'update' THEN old.cells @> (new - prepared.settable - prepared.computed) AND new <> '{}'
      ELSE prepared.columns IS NOT NULL END) THEN
    old := reprise.on_table(relation, kind, new, CASE kind WHEN 'update' THEN reprise.columns_of(edit) END, old.place);
  ELSIF kind = 'insert' THEN
    PERFORM reprise.as_owner(relation, (SELECT format('INSERT INTO %s %s', relation, coalesce(
        '(' || string_agg(quote_ident(name), ',') || ') OVERRIDING SYSTEM VALUE VALUES ('
          || string_agg(quote_nullable(new->>name), ',') || ')', 'DEFAULT VALUES'))
      FROM unnest(reprise.columns_of(edit)) AS name));
  ELSIF kind = 'delete' THEN
    PERFORM reprise.as_owner(relation, format('DELETE FROM ONLY %s WHERE ctid = %L', relation, old.place));
  ELSE
    -- An update that changes nothing must still make a new version of its row.
    columns := reprise.columns_of(edit);
    PERFORM reprise.set_columns(edit, old.place, coalesce(nullif(
      ARRAY(SELECT unnest(columns) EXCEPT SELECT unnest(reprise.unchanged_keys(relation, old.cells, new))), '{}'), columns));
  END IF;
END $$;

-- Makes the edits in one statement, if all delete from one table by its key, and each finds a row of its own.
-- Otherwise it makes none, and returns false.
CREATE OR REPLACE FUNCTION reprise.purge(list jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  relation text := list->0->>'table';
  prepared reprise.prepared_table;
  old reprise.found_row;
BEGIN
  IF list->0->>'kind' <> 'delete' THEN
    RETURN false;
  END IF;
  prepared := reprise.prepared(relation::regclass);
  IF EXISTS (SELECT FROM jsonb_array_elements(list) AS edit
    WHERE (edit->>'kind' = 'delete' AND edit->>'table' = relation AND (edit->'unique')::boolean
      AND edit->'key' ?& prepared.key AND (edit->'key') - prepared.key = '{}') IS NOT TRUE)
  THEN
    RETURN false;
  END IF;
  old := reprise.on_table(relation::regclass, 'purge', jsonb_path_query_array(list, '$[*].key'), prepared.columns, NULL);
  INSERT INTO reprise.overwritten
  SELECT (edit->'position')::bigint, relation, edit->'key', it->2, (it->1)::int < age(began)
  FROM jsonb_array_elements(old.cells) AS it, jsonb_array_element(list, (it->0)::int - 1) AS edit, reprise.rows_run;
  RETURN old.cells IS NOT NULL;
END $$;

-- Repeats what Upkeep.java describes. A partition may come several times, and only its last failure counts.
-- The timeout outlasts an autovacuum, which gives way.
CREATE OR REPLACE FUNCTION reprise.keep_up(upkeep jsonb) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '1500ms' SET client_min_messages = error AS $$
DECLARE
  name text := upkeep->>'table';
  parent regclass := to_regclass(upkeep->>'owner');
  attached boolean := EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(name));
  command text;
BEGIN
  IF upkeep->>'create' = '' THEN
    PERFORM reprise.as_owner(name::regclass, upkeep->>'command');
  ELSIF upkeep->>'kind' = 'define' OR NOT attached OR jsonb_array_length(upkeep->'definitions') > 0 THEN
    BEGIN
      IF to_regclass(name) IS NULL THEN
        EXECUTE upkeep->>'create';
        EXECUTE format('ALTER TABLE %s OWNER TO %s', name, (reprise.rights_on(parent)).owner::regrole);
      END IF;
      FOR command IN SELECT jsonb_array_elements_text(upkeep->'definitions') LOOP
        BEGIN
          PERFORM reprise.as_owner(parent, command);
        EXCEPTION WHEN duplicate_object OR duplicate_table OR invalid_table_definition THEN
          -- A client or an earlier step has made it. A second primary key gives the last of these.
        END;
      END LOOP;
      IF upkeep->>'kind' = 'attach' AND NOT attached THEN
        PERFORM reprise.as_owner(parent, upkeep->>'command');
      END IF;
      FOR command IN SELECT jsonb_array_elements_text(upkeep->'grants') LOOP
        BEGIN
          EXECUTE command;
        EXCEPTION WHEN undefined_object THEN
          -- The test server lacks that role.
        END;
      END LOOP;
      DELETE FROM reprise.applied WHERE origin = 'UPKEEP' AND relation = name;
    EXCEPTION WHEN lock_not_available OR check_violation THEN
      INSERT INTO reprise.applied VALUES ('UPKEEP', name, SQLSTATE, SQLERRM);
    END;
  END IF;
END $$;

-- Only if there are any, since the session then plans all its statements again.
CREATE OR REPLACE FUNCTION reprise.turn_triggers_off(edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tables oid[] := ARRAY(SELECT DISTINCT to_regclass(edit->>'table') FROM jsonb_array_elements(edits) AS edit);
BEGIN
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (tables) AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$')
    OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY (tables)) THEN
    PERFORM set_config('session_replication_role', 'replica', true);
  END IF;
END $$;

-- Makes all the edits or none, and tells which. Triggers and foreign keys are off, since their work
-- is among the edits. So are the checks that RowFunctions.java has lifted.
CREATE OR REPLACE FUNCTION reprise.apply(key text, origin text, edits bytea) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text;
  list jsonb := convert_from(edits, 'UTF8');
  last int := jsonb_array_length(list) - 1;
  edit jsonb;
  places tid[];
  searched_at int := -last;
BEGIN
  PERFORM reprise.require_key(key);
  -- The session of the writes that passed no gateway does nothing else, and so keeps its plans.
  usual := CASE origin WHEN 'BYPASS' THEN set_config('session_replication_role', 'replica', false)
    ELSE current_setting('session_replication_role') END;
  BEGIN
    IF usual <> 'replica' THEN
      PERFORM reprise.turn_triggers_off(list);
    END IF;
    PERFORM set_config('reprise.applying', 'on', true);
    edit := list->0;
    IF origin = 'BYPASS' AND last >= 100 THEN
      last := CASE WHEN reprise.purge(list) THEN -1 ELSE last END;
    END IF;
    FOR n IN 0..last LOOP
      edit := list->n;
      IF edit->>'kind' = 'truncate' THEN
        EXECUTE (SELECT 'TRUNCATE ' || string_agg(CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || oid::regclass, ',')
          FROM pg_class WHERE oid = ANY (string_to_array(edit->>'table', ', ')::regclass[]));
        CONTINUE;
      ELSIF edit->>'command' IS NOT NULL THEN
        PERFORM reprise.keep_up(edit);
        CONTINUE;
      END IF;
      IF edit->>'kind' <> 'insert' AND NOT (edit->'unique')::boolean AND places[n] IS NULL THEN
        -- An edit since the last search may have made the row. If that is common, look less far ahead.
        places := reprise.keyless_rows(list, n, least(last, n + 2 * (n - searched_at)));
        searched_at := n;
      END IF;
      PERFORM reprise.make(edit, places[n]);
    END LOOP;
    PERFORM set_config('session_replication_role', usual, true), set_config('reprise.applying', '', true);
    RETURN true;
  EXCEPTION WHEN OTHERS THEN
    INSERT INTO reprise.applied VALUES (origin, edit->>'table', SQLSTATE, SQLERRM);
    RETURN false;
  END;
END $$;
