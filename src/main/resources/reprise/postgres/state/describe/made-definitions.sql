-- For MadeDefinitions.java. Captures store these hashes. They leave out all that a replay's stand-ins alter,
-- and expressions, which versions print otherwise: those count by the routines, operators and columns that they use.
WITH spaces AS (
  SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^(pg_|(reprise|information_schema)$)'
), members AS (
  SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), relations AS (
  SELECT c.tableoid, c.oid, c.xmin, relkind, relrowsecurity, relforcerowsecurity, nspname || '.' || relname AS name
  FROM pg_class c JOIN spaces n ON n.oid = relnamespace WHERE (c.tableoid, c.oid) NOT IN (TABLE members) AND relkind <> 'S'
), types AS (
  SELECT t.oid, nspname || '.' || typname AS name, typdefaultbin IS NOT NULL AS fills
  FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
), -- The rows that make up each object. Those with an ID may refer to others.
parts (name, version, fact, catalog, id) AS (
  SELECT 'the table ' || name, xmin, (relkind, relrowsecurity, relforcerowsecurity)::text, tableoid, oid
  FROM relations WHERE relkind NOT IN ('i', 'I')
  UNION ALL
  SELECT 'the table ' || r.name, a.xmin, (rank() OVER (PARTITION BY attrelid ORDER BY attnum), attname, t.name, atttypmod,
    attnotnull, attgenerated)::text, NULL, NULL
  FROM pg_attribute a JOIN relations r ON r.oid = attrelid JOIN types t ON t.oid = atttypid
  WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I')
  UNION ALL
  -- A replay gives a column its domain's default.
  SELECT 'the table ' || r.name, d.xmin, NULL, d.tableoid, d.oid
  FROM pg_attrdef d JOIN relations r ON r.oid = adrelid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    JOIN types t ON t.oid = atttypid WHERE NOT fills
  UNION ALL
  SELECT format('the index %s of %s', r.name, whole.name), i.xmin, (indisunique, indisprimary, indnatts, indpred IS NULL)::text, r.tableoid, r.oid
  FROM pg_index i JOIN relations r ON r.oid = indexrelid JOIN relations whole ON whole.oid = indrelid WHERE indisvalid
  UNION ALL
  SELECT format('the %s %s of %s', kind, part.name, r.name), version, fact, catalog, id FROM (
    -- Versions differ in the constraints that stand for NOT NULL, and in those that they add for partitions.
    SELECT 'constraint', conname, conrelid, xmin, (contype, condeferrable, condeferred, confupdtype, confdeltype)::text, tableoid, oid
    FROM pg_constraint WHERE contype <> 'n' AND conparentid = 0
    UNION ALL SELECT 'trigger', tgname, tgrelid, xmin, (tgtype, tgenabled)::text, tableoid, oid
    FROM pg_trigger WHERE NOT tgisinternal AND tgparentid = 0
    UNION ALL SELECT 'rule', rulename, ev_class, xmin, (ev_type, is_instead, ev_enabled)::text, tableoid, oid FROM pg_rewrite
    UNION ALL SELECT 'policy', polname, polrelid, xmin, (polcmd, polpermissive)::text, tableoid, oid FROM pg_policy
  ) AS part (kind, name, relation, version, fact, catalog, id) JOIN relations r ON r.oid = relation
  UNION ALL
  SELECT format('the routine %s.%s(%s)', nspname, proname, (SELECT string_agg(typname, ', ' ORDER BY place)
      FROM unnest(proargtypes) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid))),
    p.xmin, (prokind, proretset, t.name)::text, p.tableoid, p.oid
  FROM pg_proc p JOIN spaces n ON n.oid = pronamespace JOIN types t ON t.oid = prorettype
  WHERE (p.tableoid, p.oid) NOT IN (TABLE members) AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname = 'internal')
  UNION ALL
  SELECT 'the type ' || own.name, coalesce(k.xmin, t.xmin), base.name, catalog, id
  FROM pg_type t JOIN spaces n ON n.oid = typnamespace JOIN types own ON own.oid = t.oid JOIN types base ON base.oid = typbasetype
    LEFT JOIN pg_constraint k ON contypid = t.oid AND contype = 'c',
    LATERAL (VALUES (t.tableoid, t.oid), (k.tableoid, k.oid)) AS referrers (catalog, id)
  WHERE (t.tableoid, t.oid) NOT IN (TABLE members)
), wanted AS (
  SELECT * FROM parts WHERE name IN (SELECT name FROM parts WHERE {new})
), uses AS (
  SELECT name, classid, refclassid, refobjid, refobjsubid FROM wanted JOIN pg_depend ON classid = catalog AND objid = id
)
SELECT name, to_hex(hashtextextended(string_agg(fact, ' ' ORDER BY fact COLLATE "C") COLLATE "C", 0)) FROM (
  SELECT name, fact FROM wanted
  UNION SELECT name, nspname || '.' || proname FROM uses
    JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) JOIN spaces n ON n.oid = pronamespace
  UNION SELECT name, nspname || '.' || oprname FROM uses
    JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid) JOIN spaces n ON n.oid = oprnamespace
  UNION SELECT uses.name, r.name || '.' || attname FROM uses
    JOIN relations r ON (r.tableoid, r.oid) = (refclassid, refobjid) JOIN pg_attribute ON attrelid = r.oid AND attnum = refobjsubid
  WHERE uses.name !~ '^the table '
) AS facts GROUP BY name
