-- For HiddenOperators.java: each definition's OID, also under that of the object that a dump may print it in, and its operators' schemas.
WITH used (catalog, id, space) AS MATERIALIZED (
  SELECT DISTINCT classid, objid, oprnamespace FROM pg_depend JOIN pg_operator o ON (refclassid, refobjid) = (o.tableoid, o.oid)
  WHERE oprname IN ('=', '<>', '<', '<=', '>', '>=') AND oprnamespace <> 'pg_catalog'::regnamespace
), trees (space, id, whole, owned, tree) AS (
  SELECT space, id, ev_class, ev_class, to_jsonb(it) FROM used JOIN pg_rewrite it ON (catalog, id) = (it.tableoid, it.oid)
  UNION ALL SELECT space, id, greatest(conrelid, contypid), greatest(conrelid, contypid), to_jsonb(it)
    FROM used JOIN pg_constraint it ON (catalog, id) = (it.tableoid, it.oid)
  -- Before version 15, a generated column's operators count as its table's.
  UNION ALL SELECT space, it.oid, adrelid, adrelid, to_jsonb(it) FROM used JOIN pg_attrdef it
    ON id IN (it.oid, adrelid) AND catalog = CASE id WHEN adrelid THEN 'pg_class'::regclass::oid ELSE it.tableoid END
  UNION ALL SELECT space, id, coalesce(k.oid, id), id, to_jsonb(it) FROM used JOIN pg_index it ON catalog = 'pg_class'::regclass AND id = indexrelid
    LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype = 'x'
  UNION ALL SELECT space, id, id, id, to_jsonb(it) FROM used JOIN pg_partitioned_table it ON catalog = 'pg_class'::regclass AND id = partrelid
  UNION ALL SELECT space, id, id, tgrelid, to_jsonb(it) FROM used JOIN pg_trigger it ON (catalog, id) = (it.tableoid, it.oid)
  UNION ALL SELECT space, id, id, polrelid, to_jsonb(it) FROM used JOIN pg_policy it ON (catalog, id) = (it.tableoid, it.oid)
  UNION ALL SELECT space, id, id, id, to_jsonb(it) FROM used JOIN pg_proc it ON (catalog, id) = (it.tableoid, it.oid)
  UNION ALL SELECT space, id, id, id, to_jsonb(it) FROM used JOIN pg_type it ON (catalog, id) = (it.tableoid, it.oid)
), hiding AS (
  SELECT space, id, whole, EXISTS (
      SELECT FROM regexp_matches(tree::text, ':(?:funcid|aggfnoid|winfnoid) (\d+)', 'g') AS called (id)
        JOIN pg_proc builtin ON builtin.oid = called.id[1]::oid AND builtin.pronamespace = 'pg_catalog'::regnamespace
        JOIN pg_proc p ON p.proname = builtin.proname
      WHERE p.pronamespace = space AND NOT pg_has_role(p.proowner, owner, 'USAGE')
    ) OR EXISTS (
      SELECT FROM pg_operator o JOIN pg_operator builtin USING (oprname)
      WHERE o.oprnamespace = space AND builtin.oprnamespace = 'pg_catalog'::regnamespace AND NOT pg_has_role(o.oprowner, owner, 'USAGE')
    ) AS overloaded
  FROM trees, coalesce((SELECT relowner FROM pg_class WHERE oid = owned), (SELECT proowner FROM pg_proc WHERE oid = owned),
    (SELECT typowner FROM pg_type WHERE oid = owned)) AS owner
  WHERE tree::text ~ 'DISTINCTEXPR|NULLIFEXPR|CASETESTEXPR|ROWCOMPAREEXPR|:usingClause [(]|:testexpr [{]BOOLEXPR'
)
SELECT named, CASE WHEN NOT bool_or(overloaded) THEN string_agg(DISTINCT quote_ident(nspname), ',') END
FROM hiding JOIN pg_namespace n ON n.oid = space, unnest(ARRAY[id, whole]) AS named GROUP BY named
