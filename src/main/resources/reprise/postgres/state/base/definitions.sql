-- A database's own definitions as its server prints them, in the shape of Definitions.Definition.
WITH spaces AS (
  SELECT oid FROM pg_namespace
  WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
), relations AS (
  SELECT oid, relname::text, coalesce(' in the schema ' || nullif(relnamespace::regnamespace::text, 'public'), '') AS place, relkind, relrowsecurity, relforcerowsecurity, reloptions
  FROM pg_class WHERE relnamespace IN (TABLE spaces)
), columns AS (
  SELECT format('%s.%s', attrelid::regclass, attname) AS id, relname, attidentity, attgenerated,
    place, attname, attnotnull,
    concat_ws(' ', format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation,
      (SELECT to_jsonb(o) - '{oid,collnamespace,collowner}'::text[] FROM pg_collation o WHERE o.oid = attcollation AND o.oid >= 16384)) AS type,
    coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0)) AS fill
  FROM pg_attribute JOIN relations c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
  WHERE attnum > 0 AND NOT attisdropped AND relkind IN ('r', 'p', 'v', 'm', 'f', 'c')
)
SELECT 'routine', p.oid::regprocedure::text, proname::text, CASE WHEN prokind = 'a'
  THEN (SELECT a::text FROM pg_aggregate a WHERE aggfnoid = p.oid) ELSE pg_get_functiondef(p.oid) END
  || CASE WHEN prosecdef THEN ' -- runs as ' || proowner::text ELSE '' END
FROM pg_proc p WHERE pronamespace IN (TABLE spaces)
UNION ALL
SELECT 'operator', oid::regoperator::text, oprname, oprcode::regprocedure::text
FROM pg_operator WHERE oprnamespace IN (TABLE spaces)
UNION ALL
SELECT 'cast', castsource::regtype || ' ' || casttarget::regtype, '::',
  concat_ws(' ', castfunc::regprocedure, castcontext, castmethod)
FROM pg_cast WHERE oid >= 16384
UNION ALL
SELECT 'type', oid::regtype::text, typname, concat_ws(' ', format_type(typbasetype, typtypmod), typnotnull,
  ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
  ARRAY(SELECT pg_get_expr(conbin, 0) FROM pg_constraint WHERE contypid = t.oid ORDER BY conname))
FROM pg_type t WHERE typtype IN ('d', 'e') AND typnamespace IN (TABLE spaces)
UNION ALL
SELECT 'column', id, relname, concat_ws(' ', type, CASE WHEN attgenerated <> '' THEN fill END) FROM columns
UNION ALL
SELECT 'default', id, '', concat_ws(' ', type, fill) FROM columns WHERE fill IS NOT NULL OR attidentity <> ''
UNION ALL
SELECT 'identity', id, '', attidentity::text FROM columns
WHERE attidentity <> '' OR fill ~ '^reprise\.nextval\(.*, true\)$'
UNION ALL
SELECT 'sequence', c.oid::regclass::text, '', concat_ws(' ', seqincrement, seqcache, seqstart,
  CASE WHEN seqcycle THEN ARRAY[seqmin, seqmax] END,
  (SELECT refobjid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid
    AND objid = seqrelid AND deptype IN ('a', 'i')))
FROM pg_sequence JOIN relations c ON c.oid = seqrelid
UNION ALL
SELECT 'check', format('%s.%I', conrelid::regclass, conname), relname, pg_get_expr(conbin, conrelid)
FROM pg_constraint JOIN relations c ON c.oid = conrelid WHERE contype = 'c'
UNION ALL
SELECT 'constraint', format('%s.%s%s', relname, conname, place), '', pg_get_constraintdef(k.oid)
  || coalesce(' -- triggers ' || (SELECT string_agg(tgenabled::text, '' ORDER BY tgname) FROM pg_trigger
    WHERE tgconstraint = k.oid HAVING bool_or(tgenabled <> 'O')), '')
FROM pg_constraint k JOIN relations c ON c.oid = conrelid WHERE contype IN ('c', 'f', 'p', 'u', 'x')
UNION ALL
SELECT 'parent', format('%s of %s', inhparent::regclass, inhrelid::regclass), c.relname,
  concat_ws(' ', quote_ident(p.relname), pg_get_expr(relpartbound, inhrelid))
FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN relations p ON p.oid = inhparent
WHERE c.relkind IN ('r', 'p', 'f')
UNION ALL
SELECT 'not null', format('%s.%s%s', relname, attname, place), '', id FROM columns WHERE attnotnull
UNION ALL
SELECT 'index', format('%s.%s%s', c.relname, i.relname, c.place), '', pg_get_indexdef(indexrelid)
FROM pg_index JOIN relations c ON c.oid = indrelid JOIN relations i ON i.oid = indexrelid
UNION ALL
SELECT 'row security', oid::regclass::text, relname, relforcerowsecurity::text
FROM relations WHERE relrowsecurity
UNION ALL
SELECT 'trigger', format('%s.%I', tgrelid::regclass, tgname), relname,
  concat_ws(' ', pg_get_triggerdef(g.oid), tgenabled)
FROM pg_trigger g JOIN relations c ON c.oid = tgrelid WHERE NOT tgisinternal AND tgname !~ '^(reprise_guard|reprise_placed|~reprise_inserted_[0-9]+)$'
UNION ALL
SELECT 'rule', format('%s.%I', ev_class::regclass, rulename), relname,
  concat_ws(' ', pg_get_ruledef(r.oid), ev_enabled, reloptions)
FROM pg_rewrite r JOIN relations c ON c.oid = ev_class
UNION ALL
SELECT 'policy', format('%s.%I', polrelid::regclass, polname), relname,
  concat_ws(' ', relrowsecurity, relforcerowsecurity, polcmd, polpermissive, polroles,
    pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
FROM pg_policy JOIN relations c ON c.oid = polrelid
UNION ALL
SELECT 'text search', oid::regconfig::text, cfgname, ARRAY(
  SELECT concat_ws(' ', maptokentype, d.dictname, dicttemplate, dictinitoption)
  FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)::text
FROM pg_ts_config c WHERE cfgnamespace IN (TABLE spaces) OR cfgnamespace = 'pg_catalog'::regnamespace
UNION ALL
SELECT 'role', rolname, '', concat_ws(' ', rolsuper, rolinherit, rolbypassrls, rolcanlogin,
  ARRAY(SELECT roleid FROM pg_auth_members WHERE member = r.oid ORDER BY 1),
  ARRAY(SELECT setconfig::text FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
    WHERE setrole = r.oid AND (setdatabase = 0 OR datname = current_database()) ORDER BY setdatabase))
FROM pg_roles r WHERE rolname !~ '^pg_' AND rolname <> session_user
UNION ALL
SELECT 'login trigger', evtname, '', concat_ws(' ', evtfoid::regproc, evtenabled)
FROM pg_event_trigger WHERE evtevent = 'login'
UNION ALL
SELECT kind, format('%s of %s', object, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), '',
  concat_ws(' ', owner, string_agg(privilege_type, ' ' ORDER BY privilege_type))
FROM (
  SELECT 'right', format('%s.%s', relname, relnamespace::regnamespace), relowner,
    coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
  FROM pg_class WHERE relnamespace IN (TABLE spaces) AND relkind NOT IN ('i', 'I', 'c')
  UNION ALL
  SELECT 'right', format('%s.%s.%s', relname, attrelid::regclass, attname), NULL, attacl
  FROM pg_attribute JOIN relations c ON c.oid = attrelid WHERE attacl IS NOT NULL
  UNION ALL
  SELECT 'right', format('%s.%s', proname, oid::regprocedure), proowner, coalesce(proacl, acldefault('f', proowner))
  FROM pg_proc WHERE pronamespace IN (TABLE spaces)
  UNION ALL
  SELECT 'right within', 'on the schema ' || nspname, nspowner, coalesce(nspacl, acldefault('n', nspowner))
  FROM pg_namespace WHERE oid IN (TABLE spaces)
  UNION ALL
  SELECT 'right within', 'on the database', datdba, coalesce(datacl, acldefault('d', datdba))
  FROM pg_database WHERE datname = current_database()
) AS objects (kind, object, owner, acl), aclexplode(acl)
GROUP BY kind, object, owner, grantee
