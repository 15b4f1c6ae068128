-- For Rivals.java: the users who lack this one's rights, and can put code in the way of a query of these relations.
WITH RECURSIVE family (root, member) AS (
  SELECT oid, oid FROM unnest(?::bigint[]::oid[]) AS oid
  UNION SELECT root, inhrelid FROM family JOIN pg_inherits ON inhparent = member
), planned (member, catalog, object, owner, schema, by_name, in_body, lent) AS (
  SELECT member, parts.*, 0::oid, 0::oid, false, false, false FROM family, LATERAL (
    SELECT 'pg_class'::regclass::oid, partrelid FROM pg_partitioned_table WHERE partrelid = member
    UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = member AND coalesce(indexprs, indpred) IS NOT NULL
    UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = member) AS parts
  UNION
  SELECT member, used.* FROM planned p, LATERAL (
    SELECT o.catalog, o.oid, o.owner, o.schema, false, p.in_body, false FROM pg_depend JOIN objects o ON (o.catalog, o.oid) = (refclassid, refobjid)
    WHERE (classid, objid, objsubid) = (p.catalog, p.object, 0) AND refclassid <> 'pg_class'::regclass
    UNION ALL
    SELECT tableoid, oid, 0, 0, false, false, false FROM pg_constraint WHERE contypid = p.object AND p.catalog = 'pg_type'::regclass
    UNION ALL
    -- Nothing can take the place of a type or table that is named with its schema, and not like a call.
    SELECT o.catalog, o.oid, o.owner, o.schema, CASE WHEN o.catalog <> 'pg_type'::regclass OR name ~ '\W' THEN true
      ELSE prosrc ~* format('(?<![.]"?)\m%1$s\M|\m%1$s["\s]*[(/-]', name) END, true,
      -- Nor of a table's bare name, if a temporary view has that name.
      o.catalog = 'pg_type'::regclass AND proconfig IS NULL AND CASE WHEN name !~ '\W' THEN prosrc !~* format('\m%s["\s]*[(/-]', name) ELSE false END
        AND EXISTS (SELECT FROM pg_type t JOIN pg_class c ON c.oid = typrelid WHERE t.oid = o.oid AND relkind IN ('r', 'p'))
    FROM objects o, (
      SELECT prosrc, proargnames, proconfig, regexp_split_to_array(lower(prosrc), '\W+') AS words FROM pg_proc f JOIN pg_language l ON l.oid = prolang
      WHERE (f.tableoid, f.oid) = (p.catalog, p.object) AND lanname NOT IN ('c', 'internal') OFFSET 0) AS code
    WHERE p.catalog = 'pg_proc'::regclass
      AND CASE WHEN strpos(lower(prosrc), lower(name)) > 0 THEN lower(name) = ANY (words) OR name ~ '\W' END
      -- A parameter is not its namesake type, if that is in none of Rivals.CLOSED_SCHEMAS and on no routine's own path.
      AND CASE WHEN o.catalog = 'pg_type'::regclass AND name::text = ANY (proargnames) AND name !~ '\W' THEN
        prosrc ~* format('(::|[.]|\m(as|from|join)\M)\W*%s\M', name)
        OR o.owner < 16384 OR pg_has_role(o.owner, current_user, 'MEMBER') OR NOT has_schema_privilege(o.owner, o.schema, 'CREATE')
        OR EXISTS (SELECT FROM pg_proc, unnest(proconfig) AS setting
          WHERE starts_with(setting, 'search_path=') AND strpos(setting, o.schema::regnamespace::text) > 0)
        ELSE true END) AS used
), objects (catalog, oid, name, owner, schema) AS NOT MATERIALIZED (
  SELECT tableoid, oid, proname, proowner, pronamespace FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, oprname, oprowner, oprnamespace FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, typname, typowner, typnamespace FROM pg_type WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, cfgname, cfgowner, cfgnamespace FROM pg_ts_config WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, dictname, dictowner, dictnamespace FROM pg_ts_dict WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, collname, collowner, collnamespace FROM pg_collation WHERE oid >= 16384
), rivals (member, role, rank) AS (
  SELECT member, role, rank FROM family JOIN pg_class c ON c.oid = member JOIN pg_namespace n ON n.oid = relnamespace,
    LATERAL (VALUES (relowner, 1), (nspowner, 2)) AS owners (role, rank)
  WHERE relpersistence <> 't'
  UNION
  SELECT member, role, 3 FROM planned JOIN pg_namespace n ON n.oid = schema, LATERAL (VALUES (owner), (nspowner)) AS owners (role)
  UNION
  -- They can add an overload that fits better.
  SELECT member, r.oid, 4 FROM (SELECT DISTINCT member, schema FROM planned WHERE by_name AND NOT lent) AS named, pg_roles r
  WHERE r.oid >= 16384 AND has_schema_privilege(r.oid, schema, 'CREATE')
), usable (role) AS (
  SELECT oid FROM pg_roles WHERE pg_has_role(oid, 'USAGE')
    AND pg_has_role(oid, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
    AND (current_setting('is_superuser')::boolean
      OR has_database_privilege(oid, current_database(), 'TEMP') AND has_database_privilege(current_database(), 'TEMP')
        AND has_language_privilege('sql', 'USAGE'))
), ranked AS (
  SELECT DISTINCT ON (member) member, rival, rank, rival IN (TABLE usable)
    AND (rank < 3 OR NOT EXISTS (SELECT FROM unnest(schemas) AS schema WHERE NOT has_schema_privilege(rival, schema, 'USAGE'))) AS able
  FROM rivals JOIN pg_database d ON datname = current_database()
    LEFT JOIN (SELECT member, array_agg(DISTINCT schema) AS schemas FROM planned
      WHERE by_name AND catalog = 'pg_proc'::regclass GROUP BY member) AS needed USING (member),
    LATERAL (SELECT CASE pg_get_userbyid(role) WHEN 'pg_database_owner' THEN datdba ELSE role END) AS r (rival)
  WHERE NOT pg_has_role(rival, current_user, 'MEMBER')
  ORDER BY member, rank, able DESC, rival
)
-- In the place of a user whom it cannot act as, it takes a role that may read no rows, if that can plan the query.
(SELECT root, pg_get_userbyid(rival)::text, CASE WHEN able THEN pg_get_userbyid(rival)::text
  WHEN nobody.oid IN (TABLE usable) AND member NOT IN (
    SELECT member FROM planned LEFT JOIN pg_class c ON (catalog, object) = ('pg_type'::regclass, reltype) AND relkind <> 'c'
    WHERE in_body AND schema <> 0
      AND NOT (has_schema_privilege(nobody.oid, schema, 'USAGE') AND has_table_privilege(nobody.oid, c.oid, 'SELECT') IS NOT FALSE))
  THEN nobody.rolname::text ELSE '' END
FROM family JOIN ranked USING (member) LEFT JOIN pg_roles nobody ON rolname = 'pg_stat_scan_tables'
ORDER BY able DESC, rank, rival)
UNION ALL
-- With no relation: the names and tables for those views, where a path of closed schemas may not find them.
(SELECT DISTINCT ON (typname) 0, quote_ident(typname), typrelid::regclass::text FROM planned JOIN pg_type t ON t.oid = object
WHERE lent AND by_name AND EXISTS (SELECT FROM pg_roles r
  WHERE r.oid >= 16384 AND has_schema_privilege(r.oid, schema, 'CREATE') AND NOT pg_has_role(r.oid, current_user, 'MEMBER'))
ORDER BY typname, schema)
