-- Facts about relations that schema changes falsify, whatever snapshot a reader has. Each row has a
-- relation, the fact, and whether it is about the relation's file. The argument, given twice, lists
-- tables whose partitions and heirs count too, or is just 0 for the whole database.
WITH RECURSIVE family (oid) AS (
  SELECT oid FROM pg_class WHERE 0 = ANY (?::bigint[]) AND oid >= 16384 AND relpersistence <> 't'
    AND relkind IN ('r', 'p', 'v', 'm', 'f', 'c', 'S')
  UNION SELECT unnest(?::bigint[]::oid[])
  UNION SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = oid
)
SELECT family.oid, fact, of_file
-- OFFSET keeps a generic plan from reading all of pg_class.
FROM family LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = family.oid OFFSET 0) AS c ON true, LATERAL (
  SELECT relfilenode::text, true WHERE relkind IN ('r', 'm')
  UNION ALL
  -- The row type's version shows a name that was changed and changed back.
  SELECT concat_ws(' ', relname,
    (SELECT nspname FROM pg_namespace WHERE oid = relnamespace),
    (SELECT xmin FROM pg_type WHERE oid = reltype),
    ARRAY(SELECT (attname, atttypid, atttypmod) FROM pg_attribute
      WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
    ARRAY(SELECT inhrelid FROM pg_inherits JOIN pg_class heir ON heir.oid = inhrelid
      WHERE inhparent = c.oid AND heir.relpersistence <> 't' ORDER BY 1)), false
  UNION ALL SELECT 'index ' || indexrelid::text, false FROM pg_index WHERE indrelid = c.oid
  UNION ALL SELECT 'constraint ' || oid::text, false FROM pg_constraint WHERE conrelid = c.oid
  UNION ALL SELECT 'trigger ' || oid::text, false FROM pg_trigger WHERE tgrelid = c.oid
  UNION ALL SELECT concat('rule ', oid, ' ', xmin), false FROM pg_rewrite WHERE ev_class = c.oid
  UNION ALL SELECT concat('label ', oid, ' ', enumlabel), false FROM pg_enum WHERE family.oid = 0
) AS facts (fact, of_file)
