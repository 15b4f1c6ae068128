-- For CatalogVersions.java. A catalog row's xmin changes with any change to it, even one that is undone later.
-- NOT NULL counts as a part of its column, since only PostgreSQL 18 and later list it as a constraint too.
WITH spaces AS (
  SELECT oid, xmin, nspname, nspowner, nspacl FROM pg_namespace WHERE nspname !~ '^(pg_|(reprise|information_schema)$)'
), objects (name, versions, acl) AS (
  SELECT format('the %s %s.%s', CASE relkind WHEN 'S' THEN 'sequence' ELSE 'table' END, nspname, relname), ARRAY[c.xmin::text,
      (c.oid, relowner, reloptions, relrowsecurity, relforcerowsecurity, relreplident)::text,
      ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum)::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_attrdef WHERE adrelid = c.oid ORDER BY oid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_constraint WHERE conrelid = c.oid AND contype <> 'n' ORDER BY oid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_index WHERE indrelid = c.oid ORDER BY indexrelid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_trigger WHERE tgrelid = c.oid AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$' ORDER BY oid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY oid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = c.oid ORDER BY oid))::text,
      (c.oid, ARRAY(SELECT xmin FROM pg_sequence WHERE seqrelid = c.oid))::text],
    coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
  FROM pg_class c JOIN spaces n ON n.oid = relnamespace WHERE relkind NOT IN ('i', 'I')
  UNION ALL
  SELECT format('the routine %s.%s(%s)', nspname, proname, (SELECT string_agg(typname, ', ' ORDER BY place)
      FROM unnest(proargtypes) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid))),
    ARRAY[p.xmin::text, (prosrc, proconfig, proowner, prosecdef, provolatile)::text], coalesce(proacl, acldefault('f', proowner))
  FROM pg_proc p JOIN spaces n ON n.oid = pronamespace
  UNION ALL
  SELECT 'the schema ' || nspname, ARRAY[xmin::text], coalesce(nspacl, acldefault('n', nspowner)) FROM spaces
)
SELECT name, array_to_string(ARRAY(SELECT to_hex(hashtext(it COLLATE "C")) FROM unnest(versions || acl::text) AS it), ' ') FROM objects
UNION ALL
SELECT format('the rights of %s on %s', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END, name),
  to_hex(hashtext(string_agg(privilege_type, ' ' ORDER BY privilege_type)))
FROM objects, aclexplode(nullif(acl, '{}')) GROUP BY name, grantee
