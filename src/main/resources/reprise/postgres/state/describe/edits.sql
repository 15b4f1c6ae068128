-- For Supplement.java: the commands that repeat a site's edits of the server's and extensions' own objects, and
-- make its functions in pg_catalog, which pg_dump never lists. Each comes with its extension.
WITH members AS (
  SELECT classid, objid, d.xmin, extname || ' ' || extversion AS extension
  FROM pg_depend d JOIN pg_extension e ON e.oid = refobjid WHERE deptype = 'e'
), site AS MATERIALIZED (
  SELECT * FROM pg_proc p WHERE oid >= 16384 AND pronamespace = 'pg_catalog'::regnamespace
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
), edited AS (
  SELECT catalog, id, coalesce(extension, '') AS extension FROM (
    SELECT tableoid, oid, xmin FROM pg_proc UNION ALL SELECT tableoid, oid, xmin FROM pg_ts_dict
    UNION ALL SELECT tableoid, oid, xmin FROM pg_cast
  ) AS it (catalog, id, version) LEFT JOIN members ON (classid, objid) = (catalog, id)
  WHERE CASE WHEN id < 16384 THEN version::text::bigint > {initdb} ELSE NOT version = members.xmin END
    -- One transaction may have made and edited it, as for an index.
    OR extension IS NOT NULL AND EXISTS (SELECT FROM pg_depend
      WHERE (refclassid, refobjid) = (catalog, id) AND classid IN ('pg_class'::regclass, 'pg_attrdef'::regclass))
)
SELECT format('ALTER FUNCTION %s %s %s', oid::regprocedure, CASE provolatile WHEN 'i' THEN 'IMMUTABLE' WHEN 's' THEN 'STABLE' END,
  CASE WHEN proleakproof THEN 'LEAKPROOF' END), extension
FROM pg_proc JOIN edited ON (catalog, id) = (tableoid, oid) WHERE prokind = 'f' AND (provolatile <> 'v' OR proleakproof)
UNION ALL
-- A replay gives no stand-ins to pg_catalog, so a site's function there must be immutable, or only compute.
SELECT pg_get_functiondef(p.oid), '' FROM site p JOIN pg_language l ON l.oid = prolang,
  regexp_split_to_array(lower(pg_get_function_arguments(p.oid) || ' ' || prosrc), '\W+') AS words
WHERE prokind = 'f' AND NOT prosecdef AND lanname IN ('sql', 'plpgsql', 'c', 'internal')
  AND (provolatile = 'i' OR lanname IN ('sql', 'plpgsql') AND prosrc <> ''
    AND prosrc !~* '\m(from|table|insert|update|delete|merge|truncate|execute|call|do|copy|set|reset|lock|notify|listen|create|alter|drop'
      '|grant|revoke|refresh|comment|now|today|tomorrow|yesterday|age|local(time|timestamp)|(current|session|pg|txid)_\w+|\w+_timestamp(?<!to_timestamp))\M'
    AND NOT EXISTS (SELECT FROM pg_proc called WHERE called.proname = ANY (words::name[]) AND called.oid <> p.oid
      AND (called.provolatile = 'v' OR called.provolatile = 's' AND called.oid >= 16384)))
UNION ALL
SELECT format('CREATE AGGREGATE pg_catalog.%I(%s) (%s)', proname, coalesce(nullif(pg_get_function_identity_arguments(p.oid), ''), '*'),
  concat_ws(', ', 'SFUNC = ' || aggtransfn::regproc, 'STYPE = ' || aggtranstype::regtype, 'FINALFUNC = ' || nullif(aggfinalfn::oid, 0)::regproc,
    'INITCOND = ' || quote_literal(agginitval))), ''
FROM site p JOIN pg_aggregate ON aggfnoid = p.oid WHERE aggkind = 'n'
UNION ALL
-- A new domain copies its base's default, which the base may have got only later.
SELECT format('ALTER DOMAIN %s DROP DEFAULT', heir), '' FROM (
  WITH RECURSIVE heirs (heir) AS (
    SELECT oid FROM pg_type WHERE typdefault IS NOT NULL UNION SELECT oid FROM heirs JOIN pg_type ON typbasetype = heir)
  SELECT heir::regtype FROM heirs JOIN pg_type ON oid = heir WHERE typdefault IS NULL) AS it
UNION ALL
-- A dump gives an heir without its ancestor's default a null one, which hides that of its domain.
SELECT format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT', relation::regclass, name), '' FROM (
  WITH RECURSIVE heirs (relation, name) AS (
    SELECT attrelid, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
    WHERE relhassubclass AND atthasdef AND attgenerated = '' AND typtype = 'd'
    UNION SELECT inhrelid, name FROM heirs JOIN pg_inherits ON inhparent = relation)
  SELECT relation, name FROM heirs JOIN pg_attribute ON (attrelid, attname) = (relation, name) JOIN pg_class c ON c.oid = relation
  WHERE NOT atthasdef AND relpersistence <> 't') AS it
UNION ALL
-- The last releases of pg_dump 13 and 14 omit the grants on an identity's sequence if its table has none.
SELECT format('GRANT %s ON SEQUENCE %s TO %s%s', privilege_type, s.oid::regclass, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ''
FROM pg_class s JOIN pg_depend ON (classid, objid, deptype) = (s.tableoid, s.oid, 'i') JOIN pg_class t ON t.oid = refobjid, aclexplode(s.relacl)
WHERE s.relkind = 'S' AND t.relacl IS NULL AND grantee <> s.relowner AND current_setting('server_version_num')::int < 150000
UNION ALL
SELECT format('UPDATE pg_cast SET castcontext = %L WHERE castsource = %L::regtype AND casttarget = %L::regtype',
  castcontext, castsource::regtype, casttarget::regtype), extension
FROM pg_cast JOIN edited ON (catalog, id) = (tableoid, oid)
UNION ALL
SELECT format('ALTER TEXT SEARCH DICTIONARY %s (%s)', oid::regdictionary, concat_ws(', ', 'stopwords', dictinitoption)), extension
FROM pg_ts_dict JOIN edited ON (catalog, id) = (tableoid, oid)
UNION ALL
SELECT string_agg(format('ALTER TEXT SEARCH CONFIGURATION %s DROP MAPPING IF EXISTS FOR %I', c.oid::regconfig, alias)
  || coalesce(format('; ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH ', c.oid::regconfig, alias)
    || (SELECT string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno) FROM pg_ts_config_map
      WHERE mapcfg = c.oid AND maptokentype = tokid), ''), '; '), ''
FROM pg_ts_config c, ts_token_type(cfgparser) WHERE c.oid IN ({edited configurations}) GROUP BY c.oid
