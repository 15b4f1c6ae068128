-- For Stakes.java: a right that this user has and the given one lacks. Rights to write are none, since the query is rolled back.
SELECT gain FROM pg_roles me, pg_roles rival, LATERAL (
  SELECT 'CREATEROLE' WHERE me.rolcreaterole
  UNION ALL SELECT 'REPLICATION' WHERE me.rolreplication AND NOT rival.rolreplication
  UNION ALL
  SELECT 'the role ' || quote_ident(rolname) FROM pg_roles r
  WHERE r.oid <> me.oid AND rolname <> 'pg_read_all_data' AND pg_has_role(r.oid, 'MEMBER') AND NOT pg_has_role(rival.oid, r.oid, 'MEMBER')
  UNION ALL
  SELECT 'the right to read ' || c.oid::regclass::text FROM pg_class c
  WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm', 'v', 'f', 'S') AND relpersistence <> 't' AND has_any_column_privilege(c.oid, 'SELECT')
    AND NOT (has_table_privilege(rival.oid, c.oid, 'SELECT') AND has_schema_privilege(rival.oid, relnamespace, 'USAGE')
      AND (NOT relrowsecurity OR rival.rolbypassrls OR pg_has_role(rival.oid, relowner, 'MEMBER')))
  UNION ALL
  SELECT 'the right to call ' || p.oid::regprocedure FROM pg_proc p
  WHERE (proacl IS NOT NULL OR prosecdef) AND has_function_privilege(p.oid, 'EXECUTE')
    AND NOT (has_function_privilege(rival.oid, p.oid, 'EXECUTE') AND has_schema_privilege(rival.oid, pronamespace, 'USAGE'))
  UNION ALL
  -- pg_read_all_data opens the closed catalogs too.
  SELECT 'the right to read ' || c.oid::regclass::text FROM pg_class c
  WHERE c.oid < 16384 AND relkind IN ('r', 'v') AND has_table_privilege(c.oid, 'SELECT') AND NOT has_table_privilege(rival.oid, c.oid, 'SELECT')
) AS gains (gain)
WHERE me.rolname = current_user AND rival.rolname = ? LIMIT 1
