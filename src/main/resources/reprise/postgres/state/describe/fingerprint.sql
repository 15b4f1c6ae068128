-- For Fingerprint.java, which fills in the rows of all catalogs. Names come from joins, so they are as of the snapshot.
WITH spaces AS (
  SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^(pg_temp_|pg_toast|reprise$)'
), relations AS (
  SELECT c.oid, relkind, nspname, nspname || '.' || relname AS name, coalesce(indrelid, c.oid) AS whole
  FROM pg_class c JOIN spaces n ON n.oid = relnamespace LEFT JOIN pg_index ON indexrelid = c.oid WHERE c.oid >= 16384
), types AS (
  SELECT t.oid, nspname || '.' || typname AS name FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
), members AS (
  SELECT classid, objid, extname || ' ' || extversion AS extension
  FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE deptype = 'e'
), -- Each object in words, and the one by which it may belong to an extension.
objects (catalog, id, name, whole_catalog, whole) AS (
  SELECT 'pg_class'::regclass::oid, oid, format('the %s %s', CASE WHEN relkind IN ('i', 'I') THEN 'index'
    WHEN relkind = 'S' THEN 'sequence' WHEN relkind = 'c' THEN 'type' ELSE 'table' END, name)
      || coalesce(' of ' || nspname || '.' || (SELECT relname FROM pg_class WHERE oid = nullif(whole, r.oid)), ''), 'pg_class'::regclass::oid, whole
  FROM relations r
  UNION ALL
  SELECT catalog, part.oid, format('the %s %s of %s', kind, part.name, r.name), 'pg_class'::regclass, r.oid
  FROM (
    -- NOT NULL counts as a part of its column, since only PostgreSQL 18 and later list it as a constraint too.
    SELECT tableoid, oid, 'constraint', conname, conrelid FROM pg_constraint k WHERE contype <> 'n'
      -- Versions differ in those that a foreign key adds for the partitions that it refers to.
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE oid = k.conparentid AND confrelid <> k.confrelid)
    UNION ALL SELECT tableoid, oid, 'trigger', tgname, tgrelid FROM pg_trigger
      WHERE (NOT tgisinternal OR tgparentid <> 0 AND tgname !~ '_[0-9]+$') AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$'
    UNION ALL SELECT tableoid, oid, 'rule', rulename, ev_class FROM pg_rewrite
    UNION ALL SELECT tableoid, oid, 'policy', polname, polrelid FROM pg_policy
  ) AS part (catalog, oid, kind, name, relation) JOIN relations r ON r.oid = relation
  UNION ALL
  SELECT k.tableoid, k.oid, format('the constraint %s of the type %s', conname, name), 'pg_type'::regclass, contypid
  FROM pg_constraint k JOIN types t ON t.oid = contypid WHERE contype = 'c' AND connamespace IN (SELECT oid FROM spaces)
  UNION ALL
  SELECT catalog, it.oid, it.name, catalog, it.oid FROM (
    SELECT t.tableoid, t.oid, format('the type %s.%s', nspname, typname) FROM pg_type t JOIN spaces n ON n.oid = typnamespace
    WHERE typrelid = 0
    UNION ALL
    SELECT p.tableoid, p.oid, format('the routine %s.%s(%s)', nspname, proname, (SELECT string_agg(typname, ', ' ORDER BY place)
      FROM unnest(proargtypes) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid)))
    FROM pg_proc p JOIN spaces n ON n.oid = pronamespace
    UNION ALL
    SELECT o.tableoid, o.oid, format('the operator %s.%s(%s, %s)', nspname, oprname, l.name, r.name)
    FROM pg_operator o JOIN spaces n ON n.oid = oprnamespace LEFT JOIN types l ON l.oid = oprleft LEFT JOIN types r ON r.oid = oprright
    -- A shell, which only stands for one that another has named.
    WHERE oprcode <> 0
    UNION ALL
    SELECT k.tableoid, k.oid, format('the cast from %s to %s', s.name, t.name)
    FROM pg_cast k JOIN types s ON s.oid = castsource JOIN types t ON t.oid = casttarget
  ) AS it (catalog, oid, name)
  -- The server makes these with another object, such as an array type.
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = it.oid AND deptype = 'i')
  UNION ALL
  SELECT 'pg_namespace'::regclass, oid, 'the schema ' || nspname, 'pg_namespace'::regclass, oid FROM spaces
  {other objects}
), entries (catalog, id, exact, portable, version) AS (
  {rows}
)
SELECT name,
  CASE WHEN bool_or(catalog = 'pg_proc'::regclass AND id IN ({replaced})) THEN '*' ELSE to_hex(sum(hashtext(exact COLLATE "C"))::bit(32)::int) END,
  to_hex(sum(hashtext(portable COLLATE "C"))::bit(32)::int), to_hex(sum(hashtext(version::text))::bit(32)::int),
  CASE WHEN min(id) < 16384 THEN 'built-in' ELSE min(extension) END
FROM entries JOIN objects USING (catalog, id) LEFT JOIN members ON (classid, objid) = (whole_catalog, whole)
GROUP BY name
-- A built-in object counts if it was edited.
HAVING {all built-in} OR max(id) >= 16384 OR max(version::text::bigint) > {initdb} AND min(extension) IS NULL AND name !~ ' information_schema'
  OR min(id) IN ({edited configurations}) AND bool_or(catalog = 'pg_ts_config'::regclass)
