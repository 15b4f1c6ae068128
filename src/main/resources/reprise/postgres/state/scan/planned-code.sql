-- For PlannedCode.java: the routines of users who lack this one's rights, and what uses them.
WITH RECURSIVE lesser AS (
  SELECT p.*, lanname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal') AND NOT pg_has_role(proowner, current_user, 'MEMBER')
), needs AS (
  SELECT classid, objid, objsubid, proname::text FROM pg_depend
    LEFT JOIN pg_operator o ON refclassid = 'pg_operator'::regclass AND o.oid = refobjid
    JOIN lesser p ON p.oid = CASE WHEN refclassid = 'pg_proc'::regclass THEN refobjid ELSE oprcode::oid END
), uses (relation, routine, code, what) AS (
  SELECT indrelid, proname, concat_ws(', ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid)),
    'the index ' || indexrelid::regclass
  FROM needs JOIN pg_index ON classid = 'pg_class'::regclass AND objid = indexrelid
  UNION ALL
  SELECT partrelid, proname, pg_get_expr(partexprs, partrelid), 'the partition key of ' || partrelid::regclass
  FROM needs JOIN pg_partitioned_table ON classid = 'pg_class'::regclass AND objid = partrelid AND objsubid = 0
  UNION ALL
  SELECT stxrelid, proname, pg_get_statisticsobjdef(s.oid), 'the statistics ' || quote_ident(stxname)
  FROM needs JOIN pg_statistic_ext s ON classid = 'pg_statistic_ext'::regclass AND objid = s.oid
), family (relation, member) AS (
  SELECT relation, relation FROM uses
  UNION
  SELECT relation, unnest(ARRAY[inhrelid, inhparent]) FROM family JOIN pg_inherits ON member IN (inhrelid, inhparent)
)
SELECT member::text, routine, code, what,
  (SELECT string_agg(attname, chr(31)) FROM pg_attribute WHERE attrelid = relation AND attnum > 0)
FROM uses JOIN family USING (relation)
UNION ALL
SELECT 'routine', proname, CASE WHEN lanname <> 'sql' THEN '' WHEN prosrc <> '' THEN prosrc
    ELSE substring(pg_get_functiondef(oid) FROM '\n((BEGIN ATOMIC|RETURN ).*)$') END,
  pg_get_expr(proargdefaults, 0),
  array_to_string(proargnames || ARRAY(SELECT '$' || generate_series(1, pronargs)::text), chr(31))
FROM lesser WHERE EXISTS (TABLE uses)
UNION ALL
SELECT 'caller', name, '', '', '' FROM (
  SELECT oprname FROM pg_operator WHERE oprcode IN (SELECT oid FROM lesser)
  UNION
  SELECT typname FROM pg_type WHERE oid >= 16384 AND oid IN (
    SELECT unnest(ARRAY[castsource, casttarget]) FROM pg_cast WHERE castfunc IN (SELECT oid FROM lesser)
    UNION SELECT contypid FROM needs JOIN pg_constraint k ON classid = 'pg_constraint'::regclass AND objid = k.oid)
) AS callers (name)
