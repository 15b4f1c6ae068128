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
), facts AS (
  SELECT name, fact FROM wanted
  UNION SELECT name, nspname || '.' || proname FROM uses
    JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid) JOIN spaces n ON n.oid = pronamespace
  UNION SELECT name, nspname || '.' || oprname FROM uses
    JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid) JOIN spaces n ON n.oid = oprnamespace
  UNION SELECT uses.name, r.name || '.' || attname FROM uses
    JOIN relations r ON (r.tableoid, r.oid) = (refclassid, refobjid) JOIN pg_attribute ON attrelid = r.oid AND attnum = refobjsubid
  WHERE uses.name !~ '^the table '
), columns AS (
  SELECT name, a.*, relowner, relispartition FROM wanted JOIN pg_class c ON c.tableoid = catalog AND c.oid = id
    JOIN pg_attribute a ON attrelid = c.oid WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I')
), grants (name, place, owner, list) AS (
  SELECT name, NULL, relowner, relacl FROM wanted JOIN pg_class c ON c.tableoid = catalog AND c.oid = id
  UNION ALL SELECT name, attname, relowner, attacl FROM columns
  UNION ALL SELECT name, NULL, proowner, coalesce(proacl, acldefault('f', proowner))
    FROM wanted JOIN pg_proc p ON p.tableoid = catalog AND p.oid = id
  UNION ALL SELECT name, NULL, typowner, coalesce(typacl, acldefault('T', typowner))
    FROM wanted JOIN pg_type t ON t.tableoid = catalog AND t.oid = id
), trees (name, tree) AS (
  SELECT name, adbin::text FROM wanted JOIN pg_attrdef d ON d.tableoid = catalog AND d.oid = id
  UNION ALL SELECT name, conbin::text FROM wanted JOIN pg_constraint k ON k.tableoid = catalog AND k.oid = id
  UNION ALL SELECT name, concat(indexprs, indpred) FROM wanted JOIN pg_index ON catalog = 'pg_class'::regclass::oid AND indexrelid = id
  UNION ALL SELECT name, concat(ev_qual, ev_action) FROM wanted JOIN pg_rewrite r ON r.tableoid = catalog AND r.oid = id
  UNION ALL SELECT name, concat(polqual, polwithcheck) FROM wanted JOIN pg_policy p ON p.tableoid = catalog AND p.oid = id
  UNION ALL SELECT name, tgqual::text FROM wanted JOIN pg_trigger g ON g.tableoid = catalog AND g.oid = id
), -- Captures before format 12 lack these.
details AS (
  -- Version 17 adds MAINTAIN to ALL.
  SELECT name, concat_ws(' ', place, coalesce(rolname, 'public'), privilege_type, is_grantable) AS fact
  FROM grants, aclexplode(nullif(list, '{}')) LEFT JOIN pg_roles r ON r.oid = grantee WHERE grantee <> owner AND privilege_type <> 'MAINTAIN'
  -- From version 17 on, partitions show their parent's identity.
  UNION SELECT name, concat(attname, ' ', kind) FROM columns, LATERAL (SELECT {identity}) AS identity (kind) WHERE kind <> '' AND NOT relispartition
  -- No dependency on a built-in is stored. Versions widen their parameters, and stand-ins add casts and replace clocks.
  UNION SELECT name, concat(proname, ' ', typname)
  FROM trees, regexp_matches(tree, ':(?:funcid|aggfnoid|winfnoid) ([0-9]+) :[a-z]+type ([0-9]+)', 'g') AS called
    JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_type t ON t.oid = called[2]::oid
  WHERE p.oid < 16384 AND provolatile <> 'v' AND pronargs > 0 AND proname <> 'has_database_privilege'
    AND p.oid NOT IN (SELECT castfunc FROM pg_cast)
)
SELECT name, to_hex(hashtextextended(string_agg(fact, ' ' ORDER BY fact COLLATE "C") FILTER (WHERE NOT is_detail) COLLATE "C", 0)),
  to_hex(hashtextextended(concat(string_agg(fact, ' ' ORDER BY fact COLLATE "C") FILTER (WHERE is_detail)) COLLATE "C", 0))
FROM (SELECT *, false FROM facts UNION ALL SELECT *, true FROM details) AS told (name, fact, is_detail) GROUP BY name
