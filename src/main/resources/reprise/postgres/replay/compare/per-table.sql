-- Makes a function for each table that a run writes rows to. Its statements are planned once in a session, where
-- those of rows.sql are built and planned for each row. It runs as the table's owner, like reprise.as_owner.

-- All that a table's function depends on. It is called immutable, so that a plan keeps it until the table changes.
CREATE OR REPLACE FUNCTION reprise.outline(relation regclass) RETURNS bytea LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
  RETURN (SELECT sha256(convert_to(ROW(relation, relowner, relacl, relrowsecurity, relforcerowsecurity, relhassubclass,
      ARRAY(SELECT ROW(attname, atttypid::regtype, attgenerated, attidentity)
        FROM pg_attribute WHERE attrelid = relation AND attnum > 0 ORDER BY attnum),
      ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = relation AND indisunique ORDER BY 1))::text, 'UTF8'))
    FROM pg_class WHERE oid = relation);
END $$;

-- What a table's function needs of each column: the expressions that print it, and that read it from the
-- parameter with the given cells. No cast of a user's has a say in either.
CREATE OR REPLACE FUNCTION reprise.column_code(relation regclass) RETURNS TABLE (name text, printed text, input text,
  matches text, is_computed boolean, is_settable boolean, is_key boolean) LANGUAGE sql AS $$
  SELECT attname::text,
    format(CASE WHEN base::regtype::oid < 16384 AND base !~ '^"?reg'
      THEN 'CASE pg_catalog.num_nulls(t.%I) WHEN 0 THEN pg_catalog.concat(t.%1$I) END' ELSE 'reprise.printed(t.%I)' END, attname),
    format('%s::%s', value, format_type(atttypid, -1)),
    format('t.%I::%s %s %s', attname, base, reprise.equality(base::regtype), value),
    attgenerated <> '',
    attgenerated = '' AND attidentity <> 'a'
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND indisunique AND attnum = ANY (indkey)),
    attnum IN (SELECT unnest(key) FROM (SELECT indkey[0:indnkeyatts - 1] FROM pg_index
      WHERE indrelid = relation AND (indisreplident OR indisprimary) ORDER BY indisreplident DESC LIMIT 1) AS best (key))
  FROM pg_attribute, reprise.base_type(relation, attname::text) AS base,
    format(CASE WHEN base::regtype::oid < 16384 THEN 'pg_catalog.jsonb_object_field_text($2, %L)::%s'
      ELSE '(SELECT g.%I FROM pg_catalog.jsonb_to_record($2) AS g (%1$I %2$s))' END, attname, base) AS value
  WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
$$;

-- The body of a table's function, whose parameters are those of reprise.on_table behind the table.
CREATE OR REPLACE FUNCTION reprise.table_code(relation regclass, OUT body text, OUT facts reprise.prepared_table)
LANGUAGE sql AS $$
  SELECT format($body$
    DECLARE
      reprise_row reprise.found_row;
      reprise_places tid[];
    BEGIN
      IF $1 = 'find'::text THEN
        SELECT t.ctid, pg_catalog.age(t.xmin), %2$s INTO reprise_row FROM ONLY %1$s AS t WHERE %3$s ORDER BY 2 LIMIT 1;
      ELSIF $1 = 'insert'::text THEN
        INSERT INTO %1$s (%4$s) OVERRIDING SYSTEM VALUE VALUES (%5$s);
      ELSIF $1 = 'update'::text THEN
        UPDATE ONLY %1$s AS t SET %6$s WHERE t.ctid = $4;
      ELSIF $1 = 'delete'::text THEN
        DELETE FROM ONLY %1$s AS t WHERE t.ctid = $4;
      ELSIF $1 = 'purge'::text THEN
        SELECT pg_catalog.array_agg(DISTINCT r.place), pg_catalog.jsonb_agg(pg_catalog.jsonb_build_array(e.n, r.age, r.cells))
        INTO reprise_places, reprise_row.cells
        FROM pg_catalog.jsonb_array_elements($2) WITH ORDINALITY AS e (sought, n), LATERAL (
          SELECT t.ctid, pg_catalog.age(t.xmin), %2$s FROM ONLY %1$s AS t WHERE %9$s ORDER BY 2 LIMIT 1) AS r (place, age, cells);
        IF pg_catalog.cardinality(reprise_places) = pg_catalog.jsonb_array_length($2) THEN
          DELETE FROM ONLY %1$s AS t WHERE t.ctid = ANY (reprise_places);
        ELSE
          reprise_row.cells := NULL;
        END IF;
      ELSIF $1 = 'listed'::text THEN
        SELECT pg_catalog.jsonb_agg(%2$s) INTO reprise_row.cells FROM ONLY %1$s AS t WHERE %8$s;
      ELSE
        SELECT pg_catalog.jsonb_agg(%2$s) INTO reprise_row.cells FROM ONLY %1$s AS t WHERE %7$s;
      END IF;
      RETURN reprise_row;
    END $body$,
    relation,
    format('pg_catalog.jsonb_delete(pg_catalog.jsonb_object(ARRAY[%s]::text[], ARRAY[%s]::text[]), ''''::text)',
      string_agg(format('CASE WHEN %L::text = ANY ($3) THEN %1$L ELSE '''' END', name), ','),
      string_agg(format('CASE WHEN %L::text = ANY ($3) THEN %s END COLLATE "C"', name, printed), ',')),
    string_agg(matches, ' AND ') FILTER (WHERE is_key),
    string_agg(quote_ident(name), ',') FILTER (WHERE NOT is_computed),
    string_agg(input, ',') FILTER (WHERE NOT is_computed),
    string_agg(format('%I = CASE WHEN %1$L::text = ANY ($3) THEN %s ELSE t.%1$I END', name, input), ',') FILTER (WHERE is_settable),
    reprise.new_row_test(false), reprise.new_row_test(true),
    string_agg(regexp_replace(matches, '(pg_catalog\.jsonb_(object_field_text|to_record)\()\$2', '\1e.sought'), ' AND ') FILTER (WHERE is_key)),
    ROW(array_agg(name), ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attgenerated <> ''),
      array_agg(name) FILTER (WHERE NOT is_computed),
      array_agg(name) FILTER (WHERE is_settable), array_agg(name) FILTER (WHERE is_key),
      (SELECT relhassubclass FROM pg_class WHERE oid = relation))::reprise.prepared_table
  FROM reprise.column_code(relation)
$$;

-- Code that finds a relation among sorted ones by halving, and runs its statements.
CREATE OR REPLACE FUNCTION reprise.switch(relations oid[], statements text[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  half int := cardinality(relations) / 2;
BEGIN
  RETURN CASE cardinality(relations) WHEN 0 THEN ''
    WHEN 1 THEN format('IF relation::oid = %L THEN %s END IF;', relations[1], statements[1])
    ELSE format('IF relation::oid <= %L THEN %s ELSE %s END IF;', relations[half],
      reprise.switch(relations[:half], statements[:half]), reprise.switch(relations[half + 1:], statements[half + 1:])) END;
END $$;

-- Makes the functions of those tables, and the two that lead to them:
-- reprise.prepared gives the facts of a table whose function still fits it, and otherwise null.
-- reprise.on_table calls that function, unless its owner has since given it the caller's rights.
CREATE OR REPLACE FUNCTION reprise.prepare_tables(tables jsonb) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = on SET check_function_bodies = off SET jit = off AS $$
DECLARE
  relation regclass;
  routine text;
  relations oid[] := '{}';
  facts text[] := '{}';
  calls text[] := '{}';
  code record;
  rights record;
  guard text;
BEGIN
  FOR routine IN SELECT oid::regproc FROM pg_proc WHERE pronamespace = 'reprise'::regnamespace AND proname ~ '^table_[0-9]' LOOP
    EXECUTE 'DROP FUNCTION ' || routine;
  END LOOP;
  FOR relation IN SELECT oid FROM pg_class
    WHERE oid IN (SELECT to_regclass(jsonb_array_elements_text(tables))) AND relkind = 'r' ORDER BY oid
  LOOP
    rights := reprise.rights_on(relation);
    -- Unlike a literal, the function names its columns' types.
    CONTINUE WHEN NOT (rights.is_trusted OR rights.is_able) OR EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = relation AND NOT has_schema_privilege(rights.owner, typnamespace, 'USAGE'));
    code := reprise.table_code(relation);
    routine := 'reprise.table_' || relation::oid::text;
    -- A plan that was made for an empty table would scan it ever after.
    EXECUTE format('CREATE FUNCTION %s(text, jsonb, text[], tid) RETURNS reprise.found_row LANGUAGE plpgsql SECURITY %s'
      ' SET enable_seqscan = off SET search_path = %s AS %L', routine,
      CASE WHEN rights.is_trusted THEN 'INVOKER' ELSE 'DEFINER' END, concat_ws(', ', 'pg_catalog', {schemas}, 'pg_temp'), code.body);
    guard := '';
    IF NOT rights.is_trusted THEN
      CALL reprise.hand_over(routine::regproc, rights.owner);
      guard := format('IF NOT EXISTS (SELECT FROM pg_proc WHERE oid = %L AND prosecdef AND proowner = %L) THEN'
        ' RAISE insufficient_privilege; END IF;', routine::regproc::oid, rights.owner);
    END IF;
    relations := relations || relation::oid;
    facts := facts || format('RETURN CASE WHEN reprise.outline(%L) = %L THEN %L::reprise.prepared_table END;',
      relation::oid, reprise.outline(relation), code.facts);
    calls := calls || format('%s it := %s(action, given, columns, place);', guard, routine);
  END LOOP;
  EXECUTE format('CREATE OR REPLACE FUNCTION reprise.prepared(relation regclass) RETURNS reprise.prepared_table'
    ' LANGUAGE plpgsql AS %L', 'BEGIN ' || reprise.switch(relations, facts) || ' RETURN NULL; END');
  -- The table's own code may have set another path.
  EXECUTE format('CREATE OR REPLACE FUNCTION reprise.on_table(relation regclass, action text, given jsonb, columns text[],'
    ' place tid) RETURNS reprise.found_row LANGUAGE plpgsql AS %L', 'DECLARE it reprise.found_row; BEGIN '
    || reprise.switch(relations, calls)
    || ' action := pg_catalog.set_config(''search_path'', ''pg_catalog, pg_temp'', true); RETURN it; END');
END $$;

GRANT EXECUTE ON FUNCTION reprise.printed TO PUBLIC;
