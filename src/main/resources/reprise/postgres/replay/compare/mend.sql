-- Compares what a client's statement wrote with production's row changes. It builds on rows.sql.
-- Texts come and go in hexadecimal, since the session has its client's encoding.

-- One row for each statement whose writes differed from production's. See MendFindings.java.
CREATE TABLE IF NOT EXISTS reprise.mended (request bigint, tables text, tested boolean, change text, problem text);
-- Writing a row here tells a savepoint its transaction ID.
CREATE UNLOGGED TABLE IF NOT EXISTS reprise.tries ();
TRUNCATE reprise.mended, reprise.tries;

-- The transaction ID of the caller's savepoint. A try's brief timeout is not for the lock that extends this table.
CREATE OR REPLACE FUNCTION reprise.savepoint_id() RETURNS text LANGUAGE plpgsql SET lock_timeout = 0 AS $$
DECLARE
  id text;
BEGIN
  INSERT INTO reprise.tries DEFAULT VALUES RETURNING xmin::text INTO id;
  RETURN id;
END $$;

-- How many rows of these tables and their heirs this session has written, or null if it does not count.
CREATE OR REPLACE FUNCTION reprise.written(tables bytea) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  names jsonb := convert_from(tables, 'UTF8');
  relation oid;
  total bigint := CASE WHEN current_setting('track_counts')::boolean THEN 0 END;
BEGIN
  FOR n IN 0..jsonb_array_length(names) - 1 LOOP
    relation := to_regclass(names->>n);
    IF (reprise.prepared(relation)).has_heirs IS NOT FALSE THEN
      RETURN (WITH RECURSIVE tree (part) AS (SELECT to_regclass(jsonb_array_elements_text(names))::oid
          UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part)
        SELECT sum(reprise.written_to(part)) FROM tree WHERE total IS NOT NULL);
    END IF;
    total := total + reprise.written_to(relation);
  END LOOP;
  RETURN total;
END $$;

CREATE OR REPLACE FUNCTION reprise.written_to(oid) RETURNS bigint LANGUAGE sql AS $$
  SELECT pg_stat_get_xact_tuples_inserted($1) + pg_stat_get_xact_tuples_updated($1) + pg_stat_get_xact_tuples_deleted($1)
$$;

CREATE OR REPLACE FUNCTION reprise.names(list jsonb) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  -- Most are short, and a query costs several times as much as an expression.
  IF jsonb_array_length(list) <= 2 THEN
    RETURN array_remove(ARRAY[list->>0, list->>1], NULL);
  END IF;
  RETURN ARRAY(SELECT jsonb_array_elements_text(list));
END $$;

-- Whether an edit's row has a key that a replay gives it too.
CREATE OR REPLACE FUNCTION reprise.has_key(edit jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN (edit->'unique')::boolean AND NOT ((edit->'check'->'steady')::boolean
    AND edit->'check'->'left' ?| reprise.names(edit->'check'->'open'));
END $$;

-- The hashes of the large values that an update left as they were, in the row with that key.
CREATE OR REPLACE FUNCTION reprise.kept(edit jsonb, key jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT jsonb_object_agg(c.key, encode(sha256(convert_to(c.value::text, 'UTF8')), 'hex'))
    FROM reprise.find_by_key((edit->>'table')::regclass, key, reprise.names(edit->'check'->'kept')) AS r,
      jsonb_each(r.cells) AS c);
END $$;

-- The columns in which two rows differ.
CREATE OR REPLACE FUNCTION reprise.differing(own jsonb, theirs jsonb) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT key FROM jsonb_each(own) WHERE value IS DISTINCT FROM theirs->key ORDER BY key);
END $$;

-- Both values of the first such columns, in words.
CREATE OR REPLACE FUNCTION reprise.contrast(own jsonb, theirs jsonb) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT string_agg(format('%s = %s for production''s %s', name,
      coalesce(left(own->>name, 120), 'NULL'), coalesce(left(theirs->>name, 120), 'NULL')), ', ')
    FROM unnest((reprise.differing(own, theirs))[:5]) AS name);
END $$;

-- Notes where a statement that is being compared has put a row. A list begins with a space, and gives way to a star once it is slow to copy.
CREATE OR REPLACE FUNCTION reprise.note_place(place tid) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  noted pg_catalog.text := pg_catalog.current_setting('reprise.places', true);
BEGIN
  IF pg_catalog.starts_with(noted, ' ') THEN
    noted := pg_catalog.set_config('reprise.places', CASE WHEN pg_catalog.octet_length(noted) OPERATOR(pg_catalog.<) 32000
      THEN pg_catalog.concat(noted, ' ', place) ELSE '*' END, true);
  END IF;
  RETURN false;
END $$;
GRANT EXECUTE ON FUNCTION reprise.note_place TO PUBLIC;

-- Has those tables note the places of their new rows. Such a trigger has only its condition run, and queues no event.
CREATE OR REPLACE FUNCTION reprise.watch_places(tables jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
  relation regclass;
BEGIN
  FOR relation IN SELECT oid FROM pg_class
    WHERE oid IN (SELECT to_regclass(jsonb_array_elements_text(tables))) AND relkind = 'r' AND pg_has_role(relowner, 'USAGE')
  LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS reprise_placed ON %1$s; CREATE TRIGGER reprise_placed AFTER INSERT OR UPDATE ON %1$s'
      ' FOR EACH ROW WHEN (reprise.note_place(NEW.ctid)) EXECUTE FUNCTION suppress_redundant_updates_trigger();'
      ' ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER reprise_placed', relation);
  END LOOP;
END $$;

-- The condition that a row was written since the savepoint, and lies at a listed place or else in some blocks.
-- Its parameter is from reprise.new_rows_at.
CREATE OR REPLACE FUNCTION reprise.new_row_test(listed boolean) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN listed THEN $test$t.ctid = ANY (string_to_array($2->>0, ' '::text)::tid[])$test$
      ELSE $test$t.ctid >= ($2->>0)::tid AND t.ctid < ($2->>1)::tid$test$ END
    || $test$ AND CASE WHEN age(t.xmin) <= (SELECT ($2->2)::int)
    THEN pg_xact_status((($2->3)::bigint - age(t.xmin))::text::xid8) = 'in progress'::text END$test$
$$;

-- The rows that this transaction has written since the savepoint, from one place up to another. With no end, the first is a list.
CREATE OR REPLACE FUNCTION reprise.new_rows_at(relation regclass, columns text[], savepoint xid, places text, until text)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  bounds jsonb := jsonb_build_array(places, until, age(savepoint),
    pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid));
  query text;
  found jsonb;
BEGIN
  IF columns <@ (reprise.prepared(relation)).columns THEN
    found := (reprise.on_table(relation, CASE WHEN until IS NULL THEN 'listed' ELSE 'new' END, bounds, columns, NULL)).cells;
  ELSE
    PERFORM reprise.open_table(relation);
    query := format('SELECT pg_catalog.jsonb_agg(jsonb_object($1, ARRAY[%s]::text[])) FROM ONLY %s AS t WHERE %s',
      (SELECT string_agg(format('reprise.printed(t.%I)', name), ',') FROM unnest(columns) AS name), relation,
      reprise.new_row_test(until IS NULL));
    PERFORM reprise.path_for(relation);
    EXECUTE query INTO found USING columns, bounds;
    PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  END IF;
  RETURN coalesce(found, '[]');
END $$;

-- All such rows, which no index finds. A table that has not noted their places is read backwards, since new rows
-- mostly lie at its end, until that many are found, or else its last 146 blocks.
CREATE OR REPLACE FUNCTION reprise.new_rows(relation regclass, columns text[], savepoint xid, wanted int,
  whole boolean) RETURNS jsonb[] LANGUAGE plpgsql AS $$
DECLARE
  places text := current_setting('reprise.places');
  low bigint := 0;
  span bigint := 2;
  found jsonb := '[]';
BEGIN
  IF places ^@ ' ' AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND tgname = 'reprise_placed' AND tgenabled = 'A') THEN
    found := reprise.new_rows_at(relation, columns, savepoint, ltrim(places), NULL);
  ELSE
    low := pg_relation_size(relation) / current_setting('block_size')::int;
  END IF;
  WHILE low > 0 AND jsonb_array_length(found) < wanted AND (whole OR span <= 128) LOOP
    found := found
      || reprise.new_rows_at(relation, columns, savepoint, format('(%s,0)', greatest(0, low - span)), format('(%s,0)', low));
    low := low - span;
    span := span * 8;
  END LOOP;
  RETURN ARRAY(SELECT jsonb_array_elements(found));
END $$;

-- A row that the first list has more often than the second, without the ignored columns.
CREATE OR REPLACE FUNCTION reprise.surplus(these jsonb[], those jsonb[], ignored text[]) RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT cells - ignored FROM unnest(these) AS cells
    EXCEPT ALL SELECT cells - ignored FROM unnest(those) AS cells ORDER BY 1 LIMIT 1);
END $$;

-- What the comparison of one row, or of one table's rows, finds. Its kinds are those of Mending.Found.
DO $$ BEGIN
  CREATE TYPE reprise.finding AS (kind text, words text, patch jsonb);
EXCEPTION WHEN duplicate_object THEN
END $$;

CREATE OR REPLACE FUNCTION reprise.compare_row(edit jsonb, before jsonb) RETURNS reprise.finding
LANGUAGE plpgsql AS $$
DECLARE
  key jsonb := edit->'check'->'left';
  own reprise.found_row := reprise.find_by_key((edit->>'table')::regclass, key, reprise.columns_of(edit));
  place text := format('the row %s of %s', key, edit->>'table');
  open text[];
  rewritten text[] := '{}';
BEGIN
  IF (CASE edit->>'kind' WHEN 'delete' THEN own.place IS NOT NULL OR before->'missing' @> (edit->'position')
      ELSE (own.age <= age((before->>'savepoint')::xid)) IS NOT TRUE END) THEN
    RETURN (CASE WHEN (edit->'check'->'steady')::boolean THEN 'WRONG' ELSE 'OTHER_ROWS' END,
      format('it did not %s %s', edit->>'kind', place), NULL::jsonb);
  END IF;
  IF before->'kept' ? concat(edit->'table', edit->'key') THEN
    rewritten := reprise.differing(reprise.kept(edit, key), before->'kept'->concat(edit->'table', edit->'key'));
  END IF;
  IF edit->'row' @> coalesce(own.cells, '{}') AND rewritten = '{}' THEN
    RETURN ('SAME'::text, ''::text, NULL::jsonb);
  END IF;
  open := reprise.names(edit->'check'->'open');
  IF NOT edit->'row' @> (own.cells - open) THEN
    RETURN ('WRONG'::text, format('it wrote %s, in %s', reprise.contrast(own.cells - open, edit->'row'), place),
      NULL::jsonb);
  ELSIF rewritten <> '{}' THEN
    RETURN (CASE WHEN rewritten <@ open THEN 'OTHER_ROWS' ELSE 'WRONG' END,
      format('it changed %s, which production left unchanged, in %s', array_to_string(rewritten, ', '), place),
      NULL::jsonb);
  END IF;
  RETURN ('PATCHED'::text, format('it wrote %s, in %s', reprise.contrast(own.cells, edit->'row'), place),
    jsonb_build_object('edit', edit, 'place', own.place, 'columns', reprise.differing(own.cells, edit->'row')));
END $$;

-- Compares one table's rows that have no key, or a made-up one, as multisets.
CREATE OR REPLACE FUNCTION reprise.compare_rows(edits jsonb[], before jsonb) RETURNS reprise.finding
LANGUAGE plpgsql AS $$
DECLARE
  relation text := edits[1]->>'table';
  steady boolean := edits[1]->'check'->'steady';
  columns text[] := reprise.columns_of(edits[1]);
  computed text[] := ARRAY(SELECT jsonb_object_keys((edits[1]->'row') - columns));
  theirs jsonb[] := ARRAY(SELECT (edit->'row') - computed FROM unnest(edits) AS edit);
  own jsonb[];
  ignored text[] := reprise.names(edits[1]->'check'->'open');
  extra jsonb;
  lacking jsonb;
BEGIN
  IF NOT steady AND EXISTS (SELECT FROM unnest(edits) AS edit WHERE edit->>'kind' <> 'insert') THEN
    RETURN ('OTHER_ROWS'::text, format('its rows of %s have no key to compare them by', relation), NULL::jsonb);
  END IF;
  own := reprise.new_rows(relation::regclass, columns, (before->>'savepoint')::xid, cardinality(edits), steady);
  FOR pass IN 1..2 LOOP
    extra := reprise.surplus(own, theirs, ignored);
    lacking := reprise.surplus(theirs, own, ignored);
    IF coalesce(extra, lacking) IS NOT NULL THEN
      RETURN (CASE WHEN steady AND pass = 1 THEN 'WRONG' ELSE 'OTHER_ROWS' END,
        CASE WHEN extra IS NULL THEN format('it did not write a row %s of %s', left(lacking::text, 400), relation)
          WHEN lacking IS NULL THEN format('it wrote a further row %s of %s', left(extra::text, 400), relation)
          ELSE format('it wrote %s, in a row of %s', reprise.contrast(extra, lacking), relation) END, NULL::jsonb);
    END IF;
    ignored := '{}';
  END LOOP;
  RETURN ('SAME'::text, ''::text, NULL::jsonb);
END $$;

-- Gives what reprise.mend needs to know of the time before the statement. It runs under the statement's savepoint.
CREATE OR REPLACE FUNCTION reprise.before_mending(key text, edits bytea, tables bytea) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  savepoint text;
  list jsonb := convert_from(edits, 'UTF8');
  edit jsonb;
  missing jsonb[] := '{}';
  keeping jsonb[];
  found jsonb;
BEGIN
  PERFORM reprise.require_key(key);
  savepoint := set_config('reprise.places', ' ', true);
  savepoint := reprise.savepoint_id();
  BEGIN
    FOR n IN 0..jsonb_array_length(list) - 1 LOOP
      edit := list->n;
      CONTINUE WHEN edit->>'kind' = 'insert' OR NOT edit @> '{"unique": true, "check": {"first": true}}';
      IF (reprise.old_row(edit)).place IS NULL THEN
        missing := array_append(missing, edit->'position');
      END IF;
      IF edit->'check'->'kept' <> '[]' THEN
        keeping := array_append(keeping, edit);
      END IF;
    END LOOP;
    IF keeping IS NOT NULL THEN
      found := (SELECT jsonb_object_agg(concat(it->'table', it->'key'), reprise.kept(it, it->'key')) FROM unnest(keeping) AS it);
    END IF;
    found := jsonb_build_object('written', reprise.written(tables), 'missing', missing, 'kept', found);
  EXCEPTION WHEN OTHERS THEN
    found := jsonb_build_object('problem', SQLERRM);
  END;
  RETURN encode(convert_to((found || jsonb_build_object('savepoint', savepoint))::text, 'UTF8'), 'hex');
END $$;

-- The edits, where the rows of a partition are nondeterministic if an open column may be in its key.
CREATE OR REPLACE FUNCTION reprise.with_routing(list jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  routed text[] := '{}';
BEGIN
  FOR n IN 0..jsonb_array_length(list) - 1 LOOP
    CONTINUE WHEN pg_partition_root(to_regclass(list->n->>'table')) IS NULL OR list->n->'check'->'open' = '[]';
    routed := ARRAY(
      SELECT name FROM (SELECT DISTINCT edit->>'table' AS name, edit->'check'->'open' AS open
        FROM jsonb_array_elements(list) AS edit) AS tables
      WHERE open <> '[]' AND EXISTS (
        SELECT FROM pg_partition_ancestors(to_regclass(name)) JOIN pg_partitioned_table ON partrelid = relid
          JOIN pg_attribute ON attrelid = relid
        WHERE 0 = ANY (partattrs) OR attnum = ANY (partattrs) AND open ? attname));
    EXIT;
  END LOOP;
  RETURN CASE WHEN routed = '{}' THEN list ELSE (
    SELECT jsonb_agg(CASE WHEN edit->>'table' = ANY (routed) THEN jsonb_set(edit, '{check,steady}', 'false') ELSE edit END)
    FROM jsonb_array_elements(list) AS edit) END;
END $$;

-- The gravest finding about a statement's writes, and the patches for the nondeterministic values.
CREATE OR REPLACE FUNCTION reprise.compare_write(list jsonb, written bigint, before jsonb, counted boolean)
RETURNS reprise.finding LANGUAGE plpgsql AS $$
DECLARE
  gravity CONSTANT text[] := '{SAME,PATCHED,OTHER_ROWS,WRONG}';
  gravest reprise.finding := ('SAME', '', NULL)::reprise.finding;
  it reprise.finding;
  edit jsonb;
  patches jsonb[];
  compared text[] := '{}';
BEGIN
  FOR n IN 0..jsonb_array_length(list) LOOP
    edit := list->n;
    IF edit IS NULL THEN
      EXIT WHEN written = n;
      it := (CASE WHEN counted AND written IS NOT NULL THEN 'WRONG' ELSE 'OTHER_ROWS' END,
        format('the number of rows that it wrote is %s, for production''s %s', coalesce(written::text, 'unknown'), n), NULL::jsonb);
    ELSIF (edit->'check'->'left' <> 'null') IS NOT TRUE THEN
      CONTINUE;
    ELSIF reprise.has_key(edit) THEN
      it := reprise.compare_row(edit, before);
    ELSE
      CONTINUE WHEN edit->>'table' = ANY (compared);
      compared := compared || (edit->>'table');
      it := reprise.compare_rows(ARRAY(SELECT other FROM jsonb_array_elements(list) AS other
        WHERE other->'table' = edit->'table' AND other->'check'->'left' <> 'null' AND NOT reprise.has_key(other)), before);
    END IF;
    CONTINUE WHEN it.kind = 'SAME';
    IF array_position(gravity, it.kind) > array_position(gravity, gravest.kind) THEN
      gravest := it;
    END IF;
    patches := array_append(patches, it.patch);
  END LOOP;
  gravest.patch := to_jsonb(patches);
  RETURN gravest;
END $$;

-- Compares what a statement has just written with the edits. Only if it has written those very rows, and all
-- else in them is the same, the nondeterministic values are replaced. With `counted`, the choice of rows is deterministic.
CREATE OR REPLACE FUNCTION reprise.mend(key text, edits bytea, tables bytea, earlier bytea, counted boolean,
  OUT kind text, OUT words text, OUT steady boolean) LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  list jsonb := reprise.with_routing(convert_from(edits, 'UTF8')::jsonb);
  before jsonb := convert_from(earlier, 'UTF8');
  found reprise.finding;
BEGIN
  PERFORM reprise.require_key(key);
  steady := NOT list @> '[{"check": {"steady": false}}]' AND list <> '[]';
  BEGIN
    IF before ? 'problem' THEN
      RAISE USING MESSAGE = before->>'problem';
    END IF;
    found := reprise.compare_write(list, reprise.written(tables) - (before->>'written')::bigint, before, counted);
    IF found.kind = 'PATCHED' THEN
      PERFORM reprise.turn_triggers_off(list);
      PERFORM reprise.set_columns(patch->'edit', (patch->>'place')::tid, reprise.names(patch->'columns'))
      FROM jsonb_array_elements(found.patch) AS patch;
      PERFORM set_config('session_replication_role', usual, true);
    END IF;
    kind := found.kind;
  EXCEPTION WHEN OTHERS THEN
    -- A patch can meet a unique value that a later one would have freed.
    kind := CASE WHEN found.kind IS NULL THEN 'UNCOMPARED' ELSE 'OTHER_ROWS' END;
    found.words := coalesce(found.words, SQLERRM);
  END;
  usual := set_config('reprise.places', '', true);
  words := encode(convert_to(found.words, 'UTF8'), 'hex');
END $$;

-- The cells that a statement has just written, for each edit. Null unless it has written just those rows, each once and by its key.
CREATE OR REPLACE FUNCTION reprise.own_rows(key text, edits bytea, tables bytea, earlier bytea) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  list jsonb := convert_from(edits, 'UTF8');
  before jsonb := convert_from(earlier, 'UTF8');
  edit jsonb;
  own reprise.found_row;
  rows jsonb[] := '{}';
BEGIN
  PERFORM reprise.require_key(key);
  IF reprise.written(tables) - (before->>'written')::bigint IS DISTINCT FROM jsonb_array_length(list) THEN
    RETURN NULL;
  END IF;
  FOR n IN 0..jsonb_array_length(list) - 1 LOOP
    edit := list->n;
    own := reprise.find_by_key((edit->>'table')::regclass, edit->'check'->'left', reprise.columns_of(edit));
    IF (own.age <= age((before->>'savepoint')::xid)) IS NOT TRUE THEN
      RETURN NULL;
    END IF;
    rows := array_append(rows, coalesce(own.cells, '{}'));
  END LOOP;
  RETURN encode(convert_to(to_jsonb(rows)::text, 'UTF8'), 'hex');
END $$;

CREATE OR REPLACE FUNCTION reprise.note_mended(key text, mended bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM reprise.require_key(key);
  INSERT INTO reprise.mended SELECT * FROM jsonb_populate_record(NULL::reprise.mended, convert_from(mended, 'UTF8')::jsonb);
END $$;
