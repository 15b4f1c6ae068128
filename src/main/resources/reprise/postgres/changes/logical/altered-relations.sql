-- The tables and materialized views whose catalog rows are no older than a transaction, in the shape of AlteredRelation.java.
SELECT json_build_object('oid', c.oid::bigint, 'xmin', coalesce(i.xmin, c.xmin)::text::bigint,
  'parent', coalesce((SELECT format('%I.%I', nspname, relname) FROM pg_class p JOIN pg_namespace s ON s.oid = relnamespace
    WHERE p.oid = inhparent), ''),
  'bound', coalesce(pg_get_expr(relpartbound, 0), ''),
  'partitioning', CASE relkind WHEN 'p' THEN 'PARTITION BY ' || pg_get_partkeydef(c.oid) ELSE '' END,
  -- Nothing updates the row of a system column, or that of an index's first.
  'made', (SELECT xmin::text::bigint FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1),
  'definitions', ARRAY(
    SELECT json_build_object('xmin', made::text::bigint, 'command', command) FROM (
      SELECT 1, coalesce(a.xmin, k.xmin), coalesce(x.relispartition, false),
        format('ALTER TABLE %I.%I ADD CONSTRAINT %I %s', nspname, c.relname, conname, pg_get_constraintdef(k.oid))
      FROM pg_constraint k LEFT JOIN pg_class x ON x.oid = conindid AND contype <> 'f'
        LEFT JOIN pg_attribute a ON attrelid = x.oid AND attnum = 1
      WHERE conrelid = i.inhrelid AND contype IN ('c', 'f', 'p', 'u', 'x') AND (coninhcount = 0 AND conparentid = 0 OR x.relispartition)
      UNION ALL
      SELECT 2, a.xmin, x.relispartition, pg_get_indexdef(indexrelid)
      FROM pg_index JOIN pg_class x ON x.oid = indexrelid JOIN pg_attribute a ON attrelid = x.oid AND attnum = 1
      WHERE indrelid = i.inhrelid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND conrelid = indrelid)
      UNION ALL
      SELECT 3, xmin, false, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = i.inhrelid AND NOT tgisinternal AND tgparentid = 0
    ) AS own(rank, made, adopted, command)
    -- The parent's indexes come with the attachment, unless it found them.
    WHERE NOT adopted OR (c.relkind = 'r' AND age(made) > age(i.xmin)) ORDER BY rank, command),
  'unlike', c.relispartition AND (c.relrowsecurity OR c.relhasrules
    OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgparentid = 0 AND NOT tgisinternal AND tgenabled <> 'O')
    OR EXISTS (SELECT FROM pg_attribute a JOIN pg_attribute p ON p.attrelid = i.inhparent AND p.attname = a.attname
        LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
        LEFT JOIN pg_attrdef e ON (e.adrelid, e.adnum) = (p.attrelid, p.attnum)
      WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND (a.attacl IS NOT NULL
        OR (a.attnotnull AND NOT p.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = c.oid AND contype = 'p' AND a.attnum = ANY (conkey)))
        OR CASE a.attgenerated WHEN '' THEN pg_get_expr(d.adbin, 0) <> coalesce(pg_get_expr(e.adbin, 0), '') END))),
  'grants', ARRAY(
    SELECT format('GRANT %s ON %I.%I TO %s', privilege_type, nspname, relname, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
    FROM aclexplode(coalesce(nullif(relacl, '{}'), acldefault('r', relowner))) WHERE relispartition AND privilege_type <> 'MAINTAIN'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_inherits i ON inhrelid = c.oid AND relispartition
WHERE relkind IN ('r', 'p', 'm') AND relpersistence = 'p' AND relispopulated
  AND age(coalesce(i.xmin, c.xmin)) BETWEEN 0 AND age(?::text::xid8::xid)
  -- Making such a table would run its key's code.
  AND NOT EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = c.oid AND partexprs IS NOT NULL)
ORDER BY c.oid
