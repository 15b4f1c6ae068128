-- Makes the query of SchemaOutline.othersOf. It covers each of the database's catalogs of objects but those named at the end.
-- It leaves out the members of extensions, and what is a part of another object, such as an array type.
SELECT string_agg(format($$
  SELECT %s, to_hex(hashtextextended(string_agg(it::text, ' ' ORDER BY it.oid) COLLATE "C", 0))
  FROM %I it LEFT JOIN pg_namespace space ON space.oid = %s
  WHERE %s AND coalesce(space.nspname, '') !~ '^(pg_temp|pg_toast|(reprise|information_schema)$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = it.tableoid AND objid = it.oid AND deptype IN ('e', 'i'))
  GROUP BY 1$$,
    CASE WHEN name IS NULL THEN format('%L::text', 'each ' || kind)
      ELSE format($$%L || concat_ws('.', space.nspname, it.%I)$$, 'the ' || kind || ' ', name) END,
    relname, coalesce('it.' || space, '0'),
    CASE relname WHEN 'pg_namespace' THEN $$it.nspname !~ '^(pg_|(reprise|information_schema)$)'$$
      WHEN 'pg_constraint' THEN $$contypid >= 16384 AND contype = 'c'$$ ELSE 'it.oid >= 16384' END), ' UNION ALL ')
FROM pg_class c, replace(substr(relname, 4), '_', ' ') AS kind, LATERAL (
  SELECT bool_or(attname = 'oid'), min(attname::text) FILTER (WHERE attname ~ 'name$'),
    min(attname::text) FILTER (WHERE attname ~ 'namespace$')
  FROM pg_attribute WHERE attrelid = c.oid) AS columns (has_oid, name, space)
WHERE c.oid < 16384 AND relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND NOT relisshared AND has_oid
  -- outline.sql and catalog-versions.sql have the first six. Large objects are rows, and a clone loses its user mappings.
  AND relname NOT IN ('pg_class', 'pg_attrdef', 'pg_policy', 'pg_proc', 'pg_rewrite', 'pg_trigger',
    'pg_largeobject_metadata', 'pg_user_mapping')
  AND has_table_privilege(c.oid, 'SELECT')
