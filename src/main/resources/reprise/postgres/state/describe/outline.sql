-- For SchemaOutline.java. It uses only what pg_upgrade keeps, and what all versions print alike.
WITH spaces AS (
  SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^(pg_|(reprise|information_schema)$)'
), members AS (
  SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), relations AS (
  SELECT c.*, nspname || '.' || relname AS name FROM pg_class c JOIN spaces n ON n.oid = relnamespace
  WHERE relkind NOT IN ('i', 'I') AND (c.tableoid, c.oid) NOT IN (TABLE members)
)
SELECT format('the %s %s', CASE relkind WHEN 'S' THEN 'sequence' ELSE 'table' END, name),
  to_hex(hashtextextended(concat_ws(' ', oid, relkind, relpersistence, relrowsecurity, relforcerowsecurity,
    CASE relkind WHEN 'm' THEN relfilenode END,
    ARRAY(SELECT (attname, {type}, atttypmod, attnotnull{more}) FROM pg_attribute
      WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p') ORDER BY attnum),
    ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid ORDER BY 1),
    ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND indisvalid ORDER BY 1),
    ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND contype <> 'n' AND conparentid = 0 ORDER BY 1),
    ARRAY(SELECT (tgname, tgenabled) FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal AND tgparentid = 0
      ORDER BY tgname),
    ARRAY(SELECT rulename FROM pg_rewrite WHERE ev_class = c.oid ORDER BY 1),
    ARRAY(SELECT polname FROM pg_policy WHERE polrelid = c.oid ORDER BY 1)) COLLATE "C", 0))
FROM relations c
UNION ALL
SELECT format('the routine %s.%s(%s)', nspname, proname, (SELECT string_agg(typname, ', ' ORDER BY place)
    FROM unnest(proargtypes) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid))),
  to_hex(hashtextextended(concat_ws(' ', prosrc, prosecdef, provolatile) COLLATE "C", 0))
FROM pg_proc p JOIN spaces n ON n.oid = pronamespace WHERE (p.tableoid, p.oid) NOT IN (TABLE members)
UNION ALL
SELECT format('the type %s.%s', nspname, typname), string_agg(concat(e.oid, enumlabel), ' ' ORDER BY e.oid)
FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid JOIN spaces n ON n.oid = typnamespace GROUP BY nspname, typname
