-- A database's catalog as one JSON value, in the shape of Catalog.java.
WITH RECURSIVE spaces AS (
  SELECT oid, nspname FROM pg_namespace
  WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
), ancestry AS (
  SELECT inhrelid AS child, inhparent AS ancestor, 1 AS depth FROM pg_inherits
  UNION
  SELECT child, inhparent, depth + 1 FROM ancestry JOIN pg_inherits ON inhrelid = ancestor
), columns AS (
  SELECT attrelid, attnum, attname, attgenerated, coalesce(nullif(t.typbasetype, 0), t.oid) AS type,
    coalesce(o.collisdeterministic, true) AS deterministic,
    CASE WHEN attidentity <> ''
      THEN format('nextval(%L)', pg_get_serial_sequence(attrelid::regclass::text, attname))
      ELSE coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(t.typdefaultbin, 0), '') END AS fill
  FROM pg_attribute a
    JOIN pg_class c ON c.oid = attrelid AND c.relnamespace IN (SELECT oid FROM spaces)
    JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_collation o ON o.oid = attcollation
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attnum > 0 AND NOT attisdropped AND c.relkind IN ('r', 'p', 'v', 'm', 'f')
), relations AS (
  SELECT c.oid::bigint AS oid, relname AS name, format('%I.%I', nspname, relname) AS qualified,
    relkind::text AS kind,
    ARRAY(SELECT p.relname FROM ancestry JOIN pg_class p ON p.oid = ancestor
      WHERE child = c.oid ORDER BY depth DESC) AS ancestors,
    (SELECT coalesce(json_agg(json_build_object('name', attname, 'number', attnum,
        'type', type::bigint, 'deterministic', deterministic, 'fill', fill,
        'derived', attgenerated <> '') ORDER BY attnum), '[]')
      FROM columns WHERE attrelid = c.oid) AS columns,
    ARRAY(SELECT attname
      FROM pg_constraint k, unnest(conkey) WITH ORDINALITY AS u(number, place), pg_attribute
      WHERE conrelid = c.oid AND contype = 'p' AND NOT condeferrable
        AND attrelid = c.oid AND attnum = number
        AND NOT (c.relkind = 'r' AND (c.relhassubclass OR NOT c.relispartition
          AND c.oid IN (SELECT inhrelid FROM pg_inherits)))
      ORDER BY place) AS key,
    ARRAY(SELECT substring(pg_get_indexdef(indexrelid) FROM ' USING .*') FROM pg_index
      WHERE indrelid = c.oid AND (indisunique OR indisexclusion)
        AND NOT (indisprimary AND indimmediate AND (NOT c.relispartition
          OR indexrelid IN (SELECT inhrelid FROM pg_inherits)))) AS uniques,
    (SELECT coalesce(json_agg(json_build_object(
        'parent', (SELECT relname FROM pg_class WHERE oid = confrelid),
        'columns', ARRAY(SELECT attname FROM pg_attribute
          WHERE attrelid = conrelid AND attnum = ANY (conkey)),
        'parent_columns', ARRAY(SELECT attname FROM pg_attribute
          WHERE attrelid = confrelid AND attnum = ANY (confkey)),
        'acts', confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))), '[]')
      FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f') AS foreign_keys,
    (SELECT coalesce(json_agg(json_build_object('routine', proname, 'type', tgtype,
        'definition', pg_get_triggerdef(g.oid))), '[]')
      FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid = c.oid AND NOT tgisinternal) AS triggers,
    concat_ws(';', CASE WHEN relkind = 'v' THEN pg_get_viewdef(c.oid) END,
      (SELECT string_agg(concat_ws(';', pg_get_expr(polqual, polrelid),
        pg_get_expr(polwithcheck, polrelid)), ';') FROM pg_policy WHERE polrelid = c.oid))
      AS on_access,
    coalesce((SELECT string_agg(pg_get_constraintdef(oid), ';') FROM pg_constraint
      WHERE contype = 'c' AND (conrelid = c.oid
        OR contypid IN (SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid))), '') AS checks,
    EXISTS (SELECT FROM pg_constraint WHERE condeferrable AND c.oid IN (conrelid, confrelid))
      AS defers,
    EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND rulename <> '_RETURN') AS has_rules
  FROM pg_class c JOIN spaces s ON s.oid = relnamespace
  WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
), routines AS (
  SELECT name, lanname AS language, provolatile::text AS volatility,
         lanname = 'sql' AND NOT proretset AS first_row,
    CASE WHEN prosrc = '' THEN pg_get_functiondef(p.oid) ELSE prosrc END
      || ';' || coalesce(pg_get_expr(proargdefaults, 0), '') AS body
  FROM pg_proc p JOIN spaces s ON s.oid = pronamespace JOIN pg_language l ON l.oid = prolang,
  LATERAL (SELECT proname UNION SELECT oprname FROM pg_operator
           WHERE oprcode = p.oid AND lanname IN ('sql', 'plpgsql')) AS names (name)
), sequences AS (
  SELECT c.oid::bigint AS oid, relname AS name, format('%I.%I', nspname, relname) AS qualified,
    seqincrement AS increment, seqcache > 1 AS cached
  FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN spaces s ON s.oid = relnamespace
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
  'relations', (SELECT coalesce(json_agg(relations ORDER BY oid), '[]') FROM relations),
  'routines', (SELECT coalesce(json_agg(routines), '[]') FROM routines),
  'sequences', (SELECT coalesce(json_agg(sequences), '[]') FROM sequences),
  'types', (SELECT coalesce(json_agg(types ORDER BY oid), '[]') FROM types),
  'event_triggers', ARRAY(SELECT proname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid),
  'settings', (SELECT coalesce(json_agg(settings), '[]') FROM settings),
  'volatile_builtins', ARRAY(SELECT DISTINCT proname FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND provolatile = 'v'))
