-- A database's catalog as one JSON value, in the shape of Catalog.java.
WITH RECURSIVE spaces AS (
  SELECT oid, nspname FROM pg_namespace
  WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
), ancestry AS (
  SELECT inhrelid AS child, inhparent AS ancestor, 1 AS depth FROM pg_inherits
  UNION
  SELECT child, inhparent, depth + 1 FROM ancestry JOIN pg_inherits ON inhrelid = ancestor
), type_parts AS (
  SELECT oid AS type, oid AS part FROM pg_type
  WHERE typnamespace IN (SELECT oid FROM spaces)
    OR oid IN (SELECT castsource FROM pg_cast WHERE oid >= 16384 AND casttarget < 16384)
  UNION
  SELECT type, inner_type FROM type_parts JOIN pg_type t ON t.oid = part,
    LATERAL (VALUES (typbasetype), (typelem) UNION ALL SELECT atttypid FROM pg_attribute
      WHERE attrelid = typrelid AND attnum > 0 AND atttypid >= 16384) AS parts (inner_type)
  WHERE inner_type >= 16384
), type_code AS (
  -- The casts and domain checks that a value may go through with no word of it in a statement.
  SELECT type, string_agg(code, ';') FILTER (WHERE is_cast) AS casts,
    string_agg(code, ';') FILTER (WHERE NOT is_cast) AS checks
  FROM type_parts JOIN (
    -- An extension's cast from one of its own types, as from a topology to a geometry, goes with that type alone.
    SELECT unnest(CASE WHEN castsource >= 16384
        AND EXISTS (SELECT FROM pg_depend WHERE classid = k.tableoid AND objid = k.oid AND deptype = 'e')
      THEN ARRAY[castsource] ELSE ARRAY[castsource, casttarget] END), true, format('SELECT %I()', proname)
    FROM pg_cast k JOIN pg_proc p ON p.oid = castfunc JOIN pg_language l ON l.oid = prolang
    WHERE k.oid >= 16384 AND lanname NOT IN ('c', 'internal')
    UNION
    SELECT contypid, false, pg_get_constraintdef(oid) FROM pg_constraint
    WHERE contypid <> 0 AND contype = 'c'
  ) AS own (part, is_cast, code) USING (part)
  GROUP BY type
), domains AS (
  SELECT oid AS type, typbasetype AS base, typtypmod AS modifier FROM pg_type WHERE typtype = 'd'
  UNION ALL
  SELECT type, typbasetype, greatest(modifier, typtypmod) FROM domains JOIN pg_type ON oid = base AND typtype = 'd'
), bases AS (
  -- Whether a type's equal values look the same, and whether they do under a scale or a length. Java judges
  -- floats, jsonb, and the types that hold others.
  SELECT t.oid AS based, b.oid AS base, coalesce(modifier, -1) AS modifier,
    b.oid IN ('numeric'::regtype, 'bpchar'::regtype) AS needs_modifier, b.typtype = 'c' AS is_row,
    CASE WHEN b.oid < 16384 THEN b.typname NOT IN ('numeric', 'bpchar', 'interval')
      ELSE b.typtype IN ('e', 'c') OR b.typelem <> 0
        OR b.typname IN ('hstore', 'ltree', 'geometry', 'geography', 'vector', 'halfvec', 'sparsevec') END AS alike
  FROM pg_type t LEFT JOIN domains ON type = t.oid JOIN pg_type b ON b.oid = coalesce(base, t.oid)
  WHERE b.typtype <> 'd'
), held_types AS MATERIALIZED (
  SELECT oid AS holder, held FROM pg_type, unnest(ARRAY[typbasetype, typelem]) AS held WHERE held <> 0
  UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
  UNION ALL SELECT oid, unnest(ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
    FROM pg_type WHERE oid >= 16384 AND typrelid <> 0
), found_holders (depth, holders) AS (
  -- The floats and the geometric types, and then all types that have one of those in them. These sets are
  -- the keys of JSON objects, since stale statistics would make a join of them quadratic.
  SELECT 0, jsonb_object_agg(oid, true) FROM pg_type WHERE oid IN (700, 701) OR oid < 16384 AND typcategory = 'G'
  UNION ALL
  SELECT depth + 1, holders || more FROM found_holders, LATERAL (SELECT jsonb_object_agg(holder, true) AS more
    FROM held_types WHERE jsonb_exists(holders, held::text) AND NOT jsonb_exists(holders, holder::text)) next
  WHERE more IS NOT NULL
), float_holders AS (
  SELECT holders FROM found_holders ORDER BY depth DESC LIMIT 1
), kinds AS (
  SELECT jsonb_object_agg(based, CASE WHEN is_row THEN 'row' ELSE 'decimal' END) FROM bases WHERE is_row OR base IN (1231, 1700)
), fields AS (
  -- Those of row types and of routines' results.
  SELECT attname::text AS field, jsonb_exists((TABLE float_holders), atttypid::text) AS is_float, true AS beside_float
  FROM pg_type t, LATERAL (SELECT attname, atttypid FROM pg_attribute
    WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped OFFSET 0) a
  WHERE jsonb_exists((TABLE float_holders), t.oid::text)
  UNION ALL
  SELECT field, jsonb_exists((TABLE float_holders), held::text), bool_or(jsonb_exists((TABLE float_holders), held::text)) OVER (PARTITION BY oid)
  FROM pg_proc, unnest(proargnames, proallargtypes, proargmodes) AS outputs (field, held, mode)
  WHERE oid >= 16384 AND mode IN ('o', 'b', 't')
), callables AS (
  SELECT proname::text AS name, proargtypes::oid[] AS types, pronargdefaults AS optional,
    provariadic <> 0 AS "variadic", prorettype AS result, oid >= 16384 AS own,
    jsonb_exists_any((TABLE float_holders), (prorettype || ARRAY(SELECT held FROM unnest(proallargtypes, proargmodes) AS outputs (held, mode)
      WHERE mode IN ('o', 'b', 't')))::text[]) AS holds_floats
  FROM pg_proc
  WHERE (oid < 16384 OR pronamespace IN (SELECT oid FROM spaces))
    AND 'internal'::regtype <> ALL (proargtypes::oid[])
  UNION
  SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), 0, false, oprresult, oid >= 16384, false
  FROM pg_operator WHERE oprresult <> 'bool'::regtype
  UNION
  SELECT '::' || typname, '{}', 0, false, oid, true, jsonb_exists((TABLE float_holders), oid::text) FROM pg_type
  WHERE typnamespace IN (SELECT oid FROM spaces) AND typelem = 0
    AND (typtype IN ('b', 'd', 'r', 'm') OR jsonb_exists((TABLE float_holders), oid::text) AND NOT (SELECT relispartition FROM pg_class WHERE oid = typrelid))
), signatures AS (
  SELECT DISTINCT name, types::bigint[] AS parameters, optional, "variadic", result, own, deterministic,
    scale, holds_floats FROM (
    SELECT *, bool_or(result IN (700, 701) OR holds_floats
        OR own AND (NOT deterministic OR result IN (1231, 1700, 2249, 2283, 3802, 5077) OR is_row)) OVER same
      OR bool_or(own) OVER same AND NOT bool_and(own) OVER same AS matters
    FROM (SELECT name, types, optional, "variadic", coalesce(base, result)::bigint AS result, own,
        coalesce(alike OR needs_modifier AND modifier >= 0, true) AS deterministic, holds_floats, is_row,
        CASE WHEN base = 1700 AND modifier >= 0 THEN (((modifier - 4) & 2047) # 1024) - 1024 END AS scale
      FROM callables LEFT JOIN bases ON based = result) typed
    WINDOW same AS (PARTITION BY name)) judged
  WHERE matters
), columns AS (
  SELECT attrelid, attnum, attname, attgenerated, attidentity, casts, checks,
    base AS type,
    coalesce(o.collisdeterministic, true)
      AND (alike OR needs_modifier AND greatest(atttypmod, modifier) >= 0) AS deterministic,
    CASE WHEN greatest(atttypmod, modifier) < 0 THEN NULL
      WHEN base = 'numeric'::regtype THEN (((greatest(atttypmod, modifier) - 4) & 2047) # 1024) - 1024
      WHEN base = 'bpchar'::regtype THEN greatest(atttypmod, modifier) - 4
      WHEN base = 'interval'::regtype THEN 0 END AS scale,
    jsonb_exists((TABLE float_holders), base::text) AS holds_floats,
    CASE WHEN attidentity <> ''
      THEN format('nextval(%L)', pg_get_serial_sequence(attrelid::regclass::text, attname))
      ELSE coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(t.typdefaultbin, 0), '') END AS fill
  FROM pg_attribute a
    JOIN pg_class c ON c.oid = attrelid AND c.relnamespace IN (SELECT oid FROM spaces)
    JOIN pg_type t ON t.oid = atttypid JOIN bases ON based = atttypid
    LEFT JOIN type_code ON type_code.type = atttypid
    LEFT JOIN pg_collation o ON o.oid = attcollation
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attnum > 0 AND NOT attisdropped AND c.relkind IN ('r', 'p', 'v', 'm', 'f')
), column_lists AS (
  SELECT attrelid AS listed, json_agg(json_build_object('name', attname, 'number', attnum,
      'type', type::bigint, 'deterministic', deterministic, 'fill', fill,
      'derived', attgenerated <> '', 'checked', checks IS NOT NULL, 'always', attidentity = 'a',
      'scale', scale, 'holds_floats', holds_floats) ORDER BY attnum) AS column_list,
    string_agg(DISTINCT casts, ';') AS column_casts, string_agg(DISTINCT checks, ';') AS column_checks
  FROM columns GROUP BY 1
), ancestor_lists AS (
  SELECT child, array_agg(p.relname ORDER BY depth DESC) AS ancestor_list
  FROM ancestry JOIN pg_class p ON p.oid = ancestor GROUP BY 1
), relations AS (
  SELECT c.oid::bigint AS oid, relname AS name, format('%I.%I', nspname, relname) AS qualified,
    relkind::text AS kind,
    coalesce(ancestor_list, '{}') AS ancestors, coalesce(column_list, '[]') AS columns,
    ARRAY(SELECT attname
      FROM pg_constraint k, unnest(conkey) WITH ORDINALITY AS u(number, place), pg_attribute
      WHERE conrelid = c.oid AND contype = 'p' AND NOT condeferrable
        AND attrelid = c.oid AND attnum = number
        AND NOT shares_rows
      ORDER BY place) AS key,
    ARRAY(SELECT substring(pg_get_indexdef(indexrelid) FROM ' USING .*')
        || CASE WHEN indimmediate THEN '' ELSE ' DEFERRABLE' END FROM pg_index
      WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
        AND NOT (indisprimary AND indimmediate AND NOT shares_rows AND (NOT c.relispartition
          OR indexrelid IN (SELECT inhrelid FROM pg_inherits)))) AS uniques,
    (SELECT coalesce(json_agg(json_build_object(
        'parent', (SELECT relname FROM pg_class WHERE oid = confrelid),
        'columns', ARRAY(SELECT attname FROM pg_attribute
          WHERE attrelid = conrelid AND attnum = ANY (conkey) ORDER BY array_position(conkey, attnum)),
        'parent_columns', ARRAY(SELECT attname FROM pg_attribute
          WHERE attrelid = confrelid AND attnum = ANY (confkey) ORDER BY array_position(confkey, attnum)),
        'acts', confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'),
        'sets_default', 'd' IN (confdeltype, confupdtype))), '[]')
      FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f') AS foreign_keys,
    (SELECT coalesce(json_agg(json_build_object('routine', proname, 'type', tgtype,
        'definition', pg_get_triggerdef(g.oid))), '[]')
      FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = c.oid AND NOT tgisinternal) AS triggers,
    concat_ws(';', CASE WHEN relkind = 'v' THEN pg_get_viewdef(c.oid) END,
      (SELECT string_agg(concat_ws(';', pg_get_expr(polqual, polrelid),
        pg_get_expr(polwithcheck, polrelid)), ';') FROM pg_policy WHERE polrelid = c.oid),
      column_casts) AS on_access,
    concat_ws(';', CASE WHEN relkind = 'm' THEN pg_get_viewdef(c.oid) END,
      (SELECT string_agg(pg_get_constraintdef(oid), ';') FROM pg_constraint
        WHERE contype = 'c' AND conrelid = c.oid),
      column_checks) AS checks,
    c.oid IN (SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE condeferrable)
      AS defers,
    EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND rulename <> '_RETURN') AS has_rules
  -- No key of a table with heirs or a parent covers all the rows that go by one name.
  FROM (SELECT *, relkind = 'r' AND (relhassubclass
      OR NOT relispartition AND oid IN (SELECT inhrelid FROM pg_inherits)) AS shares_rows
    FROM pg_class) c JOIN spaces s ON s.oid = relnamespace
    -- Full joins are hashed or merged, however few relations stale statistics show.
    FULL JOIN column_lists ON listed = c.oid FULL JOIN ancestor_lists ON child = c.oid
  WHERE coalesce(relkind, '-') IN ('r', 'p', 'v', 'm', 'f')
), routines AS (
  SELECT name,
    CASE WHEN prokind = 'a' THEN 'aggregate'
      -- Code that SQL can call, from a library that is not known to keep within the database. No row
      -- of a type is stored or indexed without the type's own functions.
      WHEN lanname = 'c' AND prokind <> 'w' AND prorettype::regtype::text !~ '_handler$|^event_trigger$'
        AND NOT ('{internal, cstring, "\"any\""}'::regtype[]::oid[] && (proargtypes::oid[] || prorettype))
        AND probin !~ ('(^|/)(_int|amcheck|autoinc|citext|cube|hstore|insert_username|isn|lo|ltree'
          '|moddatetime|pageinspect|pg_buffercache|pg_freespacemap|pg_prewarm|pg_stat_statements'
          '|pg_trgm|pg_visibility|pgcrypto|pgrowlocks|pgstattuple|plpgsql|refint|sslinfo|tablefunc'
          '|tcn|unaccent|uuid-ossp|pg_uuidv7|postgis(_topology|_raster|_sfcgal)?-[0-9.]+|vector'
          '|btree_gin|btree_gist|earthdistance|fuzzystrmatch|pgxml|seg)$')
        AND p.oid NOT IN (SELECT amproc::oid FROM pg_amproc UNION SELECT typsend FROM pg_type
          UNION SELECT oprcode FROM pg_amop JOIN pg_operator o ON o.oid = amopopr)
        AND proname NOT LIKE '%validator' THEN 'unknown c'
      ELSE lanname END AS language,
    provolatile::text AS volatility, lanname = 'sql' AND NOT proretset AS first_row,
    concat_ws(E'\n;',
      CASE WHEN prokind = 'a' THEN (SELECT string_agg(format('SELECT %I()', s.proname), ';')
          FROM pg_aggregate JOIN pg_proc s ON s.oid IN (aggtransfn, aggfinalfn, aggcombinefn,
            aggmtransfn, aggminvtransfn, aggmfinalfn) WHERE aggfnoid = p.oid)
        WHEN prosrc = '' THEN pg_get_functiondef(p.oid) ELSE prosrc END,
      pg_get_expr(proargdefaults, 0),
      (SELECT string_agg(concat_ws(';', casts, checks), ';') FROM type_code
        WHERE type = prorettype OR type = ANY (coalesce(proallargtypes, proargtypes::oid[])))
    ) AS body, coalesce(proargnames, '{}') AS parameters, coalesce(proconfig, '{}') AS settings,
    CASE WHEN lanname IN ('sql', 'plpgsql') THEN (
      SELECT coalesce(json_agg(json_build_object('name', coalesce(parameter, ''), 'is_returned', mode IN ('o', 'b', 't'),
          'number', CASE WHEN lanname = 'plpgsql' THEN among_all WHEN is_input THEN among_inputs ELSE 0 END,
          'place', CASE WHEN NOT is_input THEN 0 WHEN prokind = 'p' THEN among_all ELSE among_inputs END,
          'type', CASE WHEN mode <> 'v' AND base < 16384 THEN base::bigint ELSE 0 END) ORDER BY among_all), '[]')
      FROM (SELECT parameter, mode, among_all, is_input, count(*) FILTER (WHERE is_input) OVER (ORDER BY among_all) AS among_inputs,
          (SELECT CASE WHEN typtype = 'd' THEN typbasetype ELSE oid END FROM pg_type WHERE oid = type) AS base
        FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames, proargmodes)
            WITH ORDINALITY AS listed (type, parameter, given_mode, among_all),
          coalesce(given_mode::text, 'i') AS mode, LATERAL (SELECT mode NOT IN ('o', 't') AS is_input) i) numbered) END AS signature
  FROM pg_proc p JOIN spaces s ON s.oid = pronamespace JOIN pg_language l ON l.oid = prolang,
  LATERAL (SELECT proname UNION SELECT oprname FROM pg_operator
           WHERE oprcode = p.oid AND lanname NOT IN ('c', 'internal')) AS names (name)
  UNION ALL
  SELECT '::' || name, 'sql', 's', false, concat_ws(';', casts, checks), '{}', '{}', NULL
  FROM type_code JOIN pg_type t ON t.oid = type,
    LATERAL (SELECT typname::text UNION SELECT format_type(type, NULL)) AS names (name)
), sequences AS (
  SELECT c.oid::bigint AS oid, relname AS name, format('%I.%I', nspname, relname) AS qualified,
    seqincrement AS increment, seqcache > 1 AS cached
  FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN spaces s ON s.oid = relnamespace
), indexes AS (
  SELECT i.relname AS name, c.relname AS table,
    indisunique OR indisexclusion OR indexprs IS NOT NULL OR indpred IS NOT NULL
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = indexrelid AND attlen < 0) AS rejects,
    ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey::int2[] || ARRAY(
      SELECT refobjsubid::int2 FROM pg_depend
      WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid)) ORDER BY attnum) AS columns,
    -- The server's own methods find every matching row, and so does the extension bloom.
    ARRAY(SELECT DISTINCT oprname FROM pg_am m JOIN pg_opclass k ON opcmethod = m.oid
        JOIN pg_amop ON amopfamily = opcfamily JOIN pg_operator o ON o.oid = amopopr
      WHERE i.relam >= 16384 AND m.oid = i.relam AND amname <> 'bloom' AND k.oid = ANY (indclass::oid[])
      ORDER BY 1) AS approximate_operators
  FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class c ON c.oid = indrelid
    JOIN spaces s ON s.oid = c.relnamespace
), computing AS (
  -- The objects that compute on a table's rows, and all that they depend on. A partition key's are its table's own.
  SELECT host, only_sampled, refclassid, refobjid FROM (
    SELECT indrelid, false, 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid >= 16384
    UNION ALL SELECT partrelid, false, 'pg_class'::regclass, partrelid FROM pg_partitioned_table
    UNION ALL SELECT stxrelid, true, 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext
  ) AS objects (host, only_sampled, class, object)
    JOIN pg_depend ON (classid, objid, objsubid) = (class, object, 0) AND refobjid >= 16384
  UNION ALL
  SELECT conrelid, false, 'pg_operator'::regclass, unnest(conexclop) FROM pg_constraint WHERE contype = 'x'
), table_code AS (
  SELECT DISTINCT relname AS table, routine, only_sampled FROM (
    SELECT host, only_sampled, proname::text FROM (
      SELECT host, only_sampled, refobjid FROM computing WHERE refclassid = 'pg_proc'::regclass
      UNION ALL
      SELECT host, only_sampled, oprcode FROM computing JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
      UNION ALL
      SELECT host, only_sampled, amproc FROM computing JOIN pg_opclass k ON (k.tableoid, k.oid) = (refclassid, refobjid)
        JOIN pg_amproc ON amprocfamily = opcfamily
    ) AS called (host, only_sampled, callee) JOIN pg_proc p ON p.oid = callee
    WHERE prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
    UNION ALL
    SELECT host, only_sampled, '::' || typname FROM computing
      JOIN pg_type t ON (t.tableoid, t.oid) = (refclassid, refobjid) AND typtype = 'd'
  ) AS code (host, only_sampled, routine) JOIN pg_class c ON c.oid = host JOIN spaces s ON s.oid = relnamespace
), routine_types AS (
  SELECT * FROM (
    SELECT proname AS name, proretset AS returns_set, floats, decimals
    FROM pg_proc JOIN spaces s ON s.oid = pronamespace JOIN pg_language l ON l.oid = prolang, LATERAL (
      SELECT coalesce(array_agg(word || field ORDER BY word, field) FILTER (WHERE jsonb_exists((TABLE float_holders), held::text)
          AND (field <> '' OR (TABLE kinds) ->> held::text IS DISTINCT FROM 'row')), '{}') AS floats,
        coalesce(array_agg(word || field ORDER BY word, field) FILTER (WHERE (TABLE kinds) ->> held::text = 'decimal'), '{}') AS decimals
      FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargnames)
          WITH ORDINALITY AS parameters (type, parameter, place),
        LATERAL (VALUES (parameter), ('$' || place::text)) AS words (word),
        LATERAL (SELECT '', type UNION ALL SELECT '.' || attname, atttypid
          FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE t.oid = type AND type >= 16384) AS fields (field, held)
      WHERE word <> '' AND lanname IN ('sql', 'plpgsql')) AS named) typed
  WHERE returns_set OR floats <> '{}' OR decimals <> '{}'
), types AS (
  SELECT t.oid::bigint AS oid, format('%I.%I', nspname, t.typname) AS qualified,
         t.typtype <> 'c' AND t.typelem = 0 AS scalar
  FROM pg_type t
  JOIN spaces s ON s.oid = t.typnamespace
  LEFT JOIN pg_type element ON element.oid = t.typelem
  LEFT JOIN pg_class c ON c.oid = coalesce(element.typrelid, t.typrelid)
  WHERE coalesce(c.relkind, 'c') = 'c'
), settings AS (
  SELECT CASE WHEN setrole = 0 THEN '' ELSE pg_get_userbyid(setrole) END AS role,
    split_part(setting, '=', 1) AS name, substring(setting FROM '=(.*)') AS value
  FROM pg_db_role_setting, unnest(setconfig) AS setting
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  ORDER BY setdatabase
)
SELECT json_build_object(
  'user', session_user,
  'major_version', current_setting('server_version_num')::int / 10000,
  'relations', (SELECT coalesce(json_agg(relations ORDER BY oid), '[]') FROM relations),
  'routines', (SELECT coalesce(json_agg(routines), '[]') FROM routines),
  'sequences', (SELECT coalesce(json_agg(sequences), '[]') FROM sequences),
  'indexes', (SELECT coalesce(json_agg(indexes), '[]') FROM indexes),
  'table_code', (SELECT coalesce(json_agg(table_code ORDER BY table_code), '[]') FROM table_code),
  'routine_types', (SELECT coalesce(json_agg(routine_types ORDER BY routine_types), '[]') FROM routine_types),
  'exact_fields', ARRAY(SELECT field FROM fields WHERE beside_float GROUP BY 1 HAVING NOT bool_or(is_float) ORDER BY 1),
  'compares_text_exactly', NOT EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic),
  'types', (SELECT coalesce(json_agg(types ORDER BY oid), '[]') FROM types),
  'event_triggers', ARRAY(SELECT proname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
    WHERE evtname !~ '^reprise_(cut_off|commands|drops|tables)$'),
  'settings', (SELECT coalesce(json_agg(settings), '[]') FROM settings),
  'signatures', (SELECT coalesce(json_agg(signatures ORDER BY signatures), '[]') FROM signatures),
  'stable_builtins', ARRAY(SELECT DISTINCT proname FROM pg_proc WHERE oid < 16384 AND provolatile = 's'
    AND proname !~ '^pg_' AND NOT '{internal, cstring}'::regtype[]::oid[] && (proargtypes::oid[] || prorettype) ORDER BY 1),
  'volatile_builtins', ARRAY(SELECT DISTINCT proname FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND provolatile = 'v'))
