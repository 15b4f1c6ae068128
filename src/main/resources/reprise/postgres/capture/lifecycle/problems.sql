-- For ProductionCheck.java: whether each problem blocks, what it is, and its fix.
WITH me AS (SELECT *, quote_ident(rolname) AS name FROM pg_roles WHERE rolname = current_user),
relations AS (
  SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE {users own} OR c.oid IN (SELECT unnest(extconfig) FROM pg_extension)
), some_of (kind, names) AS (
  SELECT kind, array_to_string((array_agg(oid::regclass ORDER BY oid))[:5], ', ')
    || CASE WHEN count(*) > 5 THEN format(' and %s more', count(*) - 5) ELSE '' END
  FROM relations c, LATERAL (VALUES
    ('unreadable', relkind IN ('r', 'p', 'S')
      AND NOT (has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT'))),
    ('keyless', relkind = 'r' AND relpersistence = 'p' AND relreplident <> 'f'
      AND pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid) > 0
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident)))
  ) AS kinds (kind, holds) WHERE holds GROUP BY kind
)
SELECT true, format('production''s user may not read %s', names), format('on production, GRANT pg_read_all_data, pg_stat_scan_tables TO %s', name)
FROM me, some_of WHERE kind = 'unreadable'
UNION ALL
SELECT true, 'production''s user may not read all large objects', format('on production, give %s the roles of their owners', name)
FROM me WHERE ({closed large objects})
UNION ALL
SELECT true, 'production''s user may not run PL/pgSQL', format('on production, GRANT USAGE ON LANGUAGE plpgsql TO %s', name)
FROM me WHERE NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))
UNION ALL
SELECT true, format('production''s user may have only %s connections', rolconnlimit),
  format('on production, ALTER ROLE %s CONNECTION LIMIT 10', name)
FROM me WHERE NOT rolsuper AND rolconnlimit BETWEEN 0 AND 6
UNION ALL
SELECT false, '{no row changes}wal_level is not logical', 'on production, set wal_level = logical, and restart'
WHERE current_setting('wal_level') <> 'logical'
UNION ALL
SELECT false, '{no row changes}production''s user lacks REPLICATION', format('on production, ALTER ROLE %s REPLICATION', name)
FROM me WHERE NOT (rolsuper OR rolreplication)
  AND NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE'))
UNION ALL
SELECT false, format('row changes do not say which rows are updated or deleted in %s, which keeps a capture from being cut', names),
  'on production, add a primary key, or REPLICA IDENTITY FULL'
FROM some_of WHERE kind = 'keyless'
