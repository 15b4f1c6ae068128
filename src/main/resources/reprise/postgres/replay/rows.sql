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

CREATE OR REPLACE FUNCTION reprise.make(edit jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  relation regclass := edit->>'table';
  columns text[] := reprise.columns_of(edit);
  old record;
BEGIN
  IF edit->>'kind' = 'insert' THEN
    EXECUTE (SELECT format('INSERT INTO %s %s', relation, coalesce(
        '(' || string_agg(quote_ident(name), ',') || ') OVERRIDING SYSTEM VALUE VALUES ('
          || string_agg(quote_nullable(edit->'row'->>name), ',') || ')', 'DEFAULT VALUES'))
      FROM unnest(columns) AS name);
    RETURN;
  END IF;
  old := reprise.find(relation, edit->'key', (edit->'unique')::boolean, columns);
  IF old.place IS NULL THEN
    RAISE no_data_found USING MESSAGE = format('the row %s is missing', edit->'key');
  ELSIF edit->>'kind' = 'delete' THEN
    EXECUTE format('DELETE FROM ONLY %s WHERE ctid = $1', relation) USING old.place;
  ELSE
    INSERT INTO reprise.overwritten
    SELECT (edit->'position')::bigint, edit->>'table', edit->'key', old.cells, old.age < age(began)
    FROM reprise.rows_run WHERE (edit->'unique')::boolean;
    PERFORM reprise.set_columns(edit, old.place, columns);
  END IF;
END $$;

-- Makes all the edits or none, with triggers and foreign keys off: their work is among the edits.
CREATE OR REPLACE FUNCTION reprise.apply(key text, origin text, edits bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  edit jsonb;
BEGIN
  PERFORM reprise.require_key(key);
  BEGIN
    PERFORM set_config('session_replication_role', 'replica', true);
    FOR edit IN SELECT jsonb_array_elements(convert_from(edits, 'UTF8')::jsonb) LOOP
      PERFORM reprise.make(edit);
    END LOOP;
    PERFORM set_config('session_replication_role', usual, true);
    INSERT INTO reprise.applied VALUES (origin);
  EXCEPTION WHEN OTHERS THEN
    INSERT INTO reprise.applied VALUES (origin, edit->>'table', SQLSTATE, SQLERRM);
  END;
END $$;
