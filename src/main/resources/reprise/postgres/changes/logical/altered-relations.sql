-- The tables and materialized views whose catalog rows are no older than a transaction, in the shape of AlteredRelation.java.
SELECT json_build_object('oid', c.oid::bigint, 'xmin', coalesce(i.xmin, c.xmin)::text::bigint,
  'parent', coalesce((SELECT format('%I.%I', nspname, relname) FROM pg_class p JOIN pg_namespace s ON s.oid = relnamespace
    WHERE p.oid = inhparent), ''),
  'bound', coalesce(pg_get_expr(relpartbound, 0), ''),
  'partitioning', CASE relkind WHEN 'p' THEN 'PARTITION BY ' || pg_get_partkeydef(c.oid) ELSE '' END,
  'own', ARRAY(
    SELECT format('ALTER TABLE %I.%I ADD CONSTRAINT %I %s', nspname, relname, conname, pg_get_constraintdef(k.oid))
    FROM pg_constraint k WHERE conrelid = inhrelid AND coninhcount = 0 AND conparentid = 0 AND contype IN ('c', 'f', 'p', 'u', 'x')
    UNION ALL
    SELECT pg_get_indexdef(indexrelid) FROM pg_index JOIN pg_class x ON x.oid = indexrelid
    WHERE indrelid = inhrelid AND NOT x.relispartition
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid)),
  'grants', ARRAY(
    SELECT format('GRANT %s ON %I.%I TO %s', privilege_type, nspname, relname, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
    FROM aclexplode(coalesce(nullif(relacl, '{}'), acldefault('r', relowner))) WHERE relispartition AND privilege_type <> 'MAINTAIN'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_inherits i ON inhrelid = c.oid AND relispartition
WHERE relkind IN ('r', 'p', 'm') AND relpersistence = 'p' AND relispopulated
  AND age(coalesce(i.xmin, c.xmin)) BETWEEN 0 AND age(?::text::xid8::xid)
  -- Making such a table would run its key's code.
  AND NOT EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = c.oid AND partexprs IS NOT NULL)
ORDER BY c.oid
