-- For Overloads.java, which adds the query. A printed call has its arguments' types, so a namesake can take it only from
-- a callee with a polymorphic, optional or variadic parameter.
WITH callables AS MATERIALIZED (
  SELECT catalog, it.oid, space, nspname, name, types, is_loose OR EXISTS (SELECT FROM pg_type WHERE oid = ANY (types) AND typtype = 'p') AS is_loose,
    EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = it.oid AND deptype IN ('e', 'i')) AS is_shipped
  FROM (
    SELECT tableoid, oid, pronamespace, proname, proargtypes::oid[], pronargdefaults > 0 OR provariadic <> 0 FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, oprnamespace, oprname, ARRAY[oprleft, oprright], false FROM pg_operator WHERE oid >= 16384
  ) AS it (catalog, oid, space, name, types, is_loose) JOIN pg_namespace n ON n.oid = space
  WHERE nspname !~ '^(pg_temp_|reprise$)'
), contested AS MATERIALIZED (
  SELECT *, dense_rank() OVER (ORDER BY catalog, space, name) AS family FROM callables WHERE (catalog, space, name) IN (
    SELECT catalog, space, name FROM callables GROUP BY 1, 2, 3 HAVING count(*) > 1 AND bool_or(is_loose) AND NOT bool_and(is_shipped))
), uses AS MATERIALIZED (
  -- Each definition, the object that a dump may print it in, and the one that it belongs to.
  SELECT callee.*, classid, objid, coalesce(CASE WHEN w.ev_type = '1' THEN w.ev_class END, a.adrelid, greatest(k.conrelid, k.contypid), objid) AS whole,
    coalesce(w.ev_class, a.adrelid, greatest(k.conrelid, k.contypid), g.tgrelid, p.polrelid, i.indrelid, objid) AS owned
  FROM contested callee JOIN pg_depend ON (refclassid, refobjid) = (callee.catalog, callee.oid) AND deptype = 'n'
    LEFT JOIN pg_rewrite w ON (w.tableoid, w.oid) = (classid, objid) LEFT JOIN pg_attrdef a ON (a.tableoid, a.oid) = (classid, objid)
    LEFT JOIN pg_constraint k ON (k.tableoid, k.oid) = (classid, objid) LEFT JOIN pg_trigger g ON (g.tableoid, g.oid) = (classid, objid)
    LEFT JOIN pg_policy p ON (p.tableoid, p.oid) = (classid, objid) LEFT JOIN pg_index i ON classid = 'pg_class'::regclass AND indexrelid = objid
)
