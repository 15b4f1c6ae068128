-- The tables whose row changes can be made again, in the shape of RowKeys.java.
SELECT json_build_object('tables', coalesce(json_object_agg(format('%I.%I', nspname, relname),
  json_build_object('unique', indrelid IS NOT NULL, 'columns', ARRAY(
    SELECT attname FROM pg_attribute
    WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
      AND CASE WHEN indrelid IS NULL THEN relreplident = 'f' AND attgenerated = ''
        ELSE attnum = ANY (indkey[0:indnkeyatts - 1]) END
    ORDER BY attnum))), '{}'),
  'views', ARRAY(SELECT format('%I.%I', nspname, relname)
    FROM pg_class v JOIN pg_namespace s ON s.oid = v.relnamespace WHERE v.relkind = 'm'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  LEFT JOIN pg_index ON indrelid = c.oid AND indimmediate AND indisvalid
    AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END
WHERE relkind = 'r' AND relpersistence = 'p' AND c.oid >= 16384
  AND relam = (SELECT oid FROM pg_am WHERE amname = 'heap')
  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgenabled IN ('A', 'R') AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$')
  AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = c.oid AND ev_enabled IN ('A', 'R'))
