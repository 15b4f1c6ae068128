-- An identity cannot be told what to give, so it becomes a default on a sequence like its own, and back.

-- The sequences of those that were GENERATED ALWAYS.
CREATE TABLE IF NOT EXISTS reprise.strict_identities (sequence regclass PRIMARY KEY);

-- The columns whose defaults stand for identities.
CREATE OR REPLACE FUNCTION reprise.converted(relation regclass) RETURNS TABLE (col name, seq regclass)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT attname, seqrelid::regclass FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    JOIN pg_depend ON classid = d.tableoid AND objid = d.oid AND refclassid = 'pg_class'::regclass
    JOIN pg_sequence ON seqrelid = refobjid
  WHERE adrelid = relation AND pg_get_expr(adbin, adrelid) ~ '^reprise[.]nextval[(].*, true[)]$'
  ORDER BY attnum
$$;

CREATE OR REPLACE FUNCTION reprise.sequence_options(seq regclass) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s',
    seqincrement, seqmin, seqmax, seqstart, seqcache, CASE WHEN seqcycle THEN 'CYCLE' END)
  FROM pg_sequence WHERE seqrelid = seq
$$;

-- The command that gives a column the identity for which that sequence stands.
CREATE OR REPLACE FUNCTION reprise.identity_like(seq regclass, relation regclass, col name, more text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('ALTER TABLE %s ALTER %I ADD GENERATED %s AS IDENTITY (%s %s)', relation, col,
    CASE WHEN seq IN (TABLE reprise.strict_identities) THEN 'ALWAYS' ELSE 'BY DEFAULT' END,
    more, reprise.sequence_options(seq))
$$;

-- In words, what uses a sequence and cannot let go of it for a moment, such as a materialized view or a policy.
CREATE OR REPLACE FUNCTION reprise.holders(seq regclass) RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT pg_describe_object(classid, objid, 0) FROM pg_depend
  WHERE refclassid = 'pg_class'::regclass AND refobjid = seq AND deptype = 'n' AND CASE classid::regclass
    WHEN 'pg_attrdef'::regclass THEN EXISTS (SELECT FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
      WHERE d.oid = objid AND attgenerated <> '')
    WHEN 'pg_rewrite'::regclass THEN EXISTS (SELECT FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class WHERE r.oid = objid AND relkind = 'm')
    WHEN 'pg_proc'::regclass THEN strpos(pg_get_function_arguments(objid), quote_literal(seq)) > 0
    ELSE true END
$$;

-- During a run, sessions would lose their last draws with a sequence. An older snapshot may not let the catalog be updated.
CREATE OR REPLACE FUNCTION reprise.must_stay(seq regclass) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT EXISTS (SELECT FROM reprise.holders(seq)) OR rolsuper AND coalesce(current_setting('reprise.run', true), '') <> ''
    AND current_setting('transaction_isolation') = 'read committed'
  FROM pg_roles WHERE rolname = current_user
$$;

-- Such a sequence stays, and only the catalog says whether it is an identity's. That takes a superuser.
CREATE OR REPLACE PROCEDURE reprise.mark_identity(seq regclass, kind "char")
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH owned AS (
    UPDATE pg_depend SET deptype = CASE WHEN kind = '' THEN 'a' ELSE 'i' END::"char"
    WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = seq AND refobjsubid > 0
    RETURNING refobjid, (SELECT attname FROM pg_attribute WHERE attrelid = refobjid AND attnum = refobjsubid) AS col
  )
  UPDATE pg_attribute SET attidentity = kind FROM owned WHERE attname = col AND (attrelid = refobjid
    OR attrelid IN (SELECT relid FROM pg_partition_tree(refobjid)) AND current_setting('server_version_num')::int >= 170000)
$$;

-- Runs commands that drop a sequence and make it again. It keeps its position, its rights, and the defaults, views, rules
-- and routines that use it.
CREATE OR REPLACE PROCEDURE reprise.remake(seq regclass, commands text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $$
DECLARE
  qualified text := seq;
  before text;
  after text;
  moved text;
  granted text;
BEGIN
  SELECT string_agg(alter_column || ' DROP DEFAULT;', ''),
    string_agg(reprise.defining(adrelid, alter_column || ' SET DEFAULT ' || fill || ';'), '') FILTER (WHERE NOT is_identity)
  INTO before, after
  FROM (SELECT DISTINCT format('ALTER TABLE ONLY %s ALTER %I', adrelid::regclass, attname) AS alter_column, adrelid,
      pg_get_expr(adbin, adrelid) AS fill, (attname, seq) IN (SELECT * FROM reprise.converted(adrelid)) AS is_identity
    FROM pg_depend JOIN pg_attrdef d ON d.oid = objid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = seq) AS sharers;
  SELECT concat(before, string_agg(format('CREATE OR REPLACE VIEW %s AS ', v.oid::regclass) || (
      SELECT 'SELECT ' || coalesce(string_agg(format('NULL::%s %s AS %I', format_type(atttypid, atttypmod),
        'COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum), '')
      FROM pg_attribute WHERE attrelid = v.oid) || ';', '')),
    concat(after, string_agg(reprise.defining(v.oid, head || pg_get_viewdef(v.oid)), ''))
  INTO before, after
  FROM pg_class v, format('CREATE OR REPLACE VIEW %s %s AS ', v.oid::regclass, 'WITH (' || array_to_string(reloptions, ',') || ')') AS head
  WHERE relkind = 'v' AND v.oid IN (SELECT ev_class FROM pg_rewrite r JOIN pg_depend ON classid = r.tableoid AND objid = r.oid
    WHERE refclassid = 'pg_class'::regclass AND refobjid = seq AND ev_type = '1');
  SELECT concat(before, string_agg(emptied || ';', '')), concat(after, string_agg(whole || ';', '')) INTO before, after FROM (
    SELECT format('CREATE OR REPLACE RULE %I AS ON %s TO %s DO NOTHING', rulename,
        (ARRAY['SELECT', 'UPDATE', 'INSERT', 'DELETE'])[ev_type::text::int], ev_class::regclass),
      reprise.defining(r.oid, regexp_replace(pg_get_ruledef(r.oid), '^CREATE', 'CREATE OR REPLACE'))
    FROM pg_depend JOIN pg_rewrite r ON classid = r.tableoid AND objid = r.oid
    WHERE refclassid = 'pg_class'::regclass AND refobjid = seq AND ev_type <> '1'
    UNION
    SELECT format('CREATE OR REPLACE %s %s.%I(%s) %s LANGUAGE sql AS %L', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
        pronamespace::regnamespace, proname, pg_get_function_arguments(p.oid), 'RETURNS ' || pg_get_function_result(p.oid), ''),
      reprise.defining(p.oid, pg_get_functiondef(p.oid) || ';')
    FROM pg_depend JOIN pg_proc p ON classid = p.tableoid AND objid = p.oid
    WHERE refclassid = 'pg_class'::regclass AND refobjid = seq) AS users (emptied, whole);
  EXECUTE format('SELECT format(%L, $1, last_value, is_called) FROM %s', 'SELECT setval(%L, %s, %L)', seq)
    INTO moved USING qualified;
  SELECT string_agg(format('GRANT %s ON SEQUENCE %s TO %s %s;', privilege_type, seq,
    coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'), CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '')
  INTO granted FROM pg_class, aclexplode(coalesce(relacl, acldefault('s', relowner))) WHERE oid = seq;
  EXECUTE concat(before, commands, ';', moved, ';', after);
  -- Default privileges may have given others.
  EXECUTE concat((SELECT string_agg(DISTINCT format('REVOKE ALL ON SEQUENCE %s FROM %s;', qualified,
      coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), '')
    FROM pg_class, aclexplode(nullif(relacl, '{}')) WHERE oid = qualified::regclass), granted);
END $$;

-- From version 17 on, partitions share their parent's identity. Heirs never do.
CREATE OR REPLACE PROCEDURE reprise.convert_identity(seq regclass)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  qualified text := seq;
  commands text;
  defaults text;
  always boolean;
BEGIN
  SELECT format('ALTER TABLE %1$s ALTER %2$I DROP IDENTITY; CREATE SEQUENCE %3$s AS %4$s %5$s;'
      ' ALTER SEQUENCE %3$s OWNER TO %6$s; ALTER SEQUENCE %3$s OWNED BY %1$s.%2$I;',
      attrelid::regclass, attname, seq, seqtypid::regtype, reprise.sequence_options(seq), relowner::regrole),
    (SELECT string_agg(format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT reprise.nextval(%L, true)',
          part.attrelid::regclass, a.attname, seq), ';')
        FROM pg_attribute part WHERE part.attname = a.attname AND part.attidentity <> ''
          AND (part.attrelid = a.attrelid
            OR part.attrelid IN (SELECT relid FROM pg_partition_tree(a.attrelid))
              AND current_setting('server_version_num')::int >= 170000)),
    attidentity = 'a'
  INTO STRICT commands, defaults, always
  FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'i'
    JOIN pg_attribute a ON attrelid = refobjid AND attnum = refobjsubid
  WHERE seqrelid = seq;
  IF reprise.must_stay(seq) THEN
    CALL reprise.mark_identity(seq, '');
    EXECUTE defaults;
  ELSE
    CALL reprise.remake(seq, commands || defaults);
  END IF;
  INSERT INTO reprise.identities VALUES (qualified::regclass) ON CONFLICT DO NOTHING;
  INSERT INTO reprise.strict_identities SELECT qualified::regclass WHERE always;
END $$;

CREATE OR REPLACE PROCEDURE reprise.revert_identity(seq regclass, relation regclass, col name)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  commands text := format('DROP SEQUENCE %s; %s', seq, reprise.identity_like(seq, relation, col, 'SEQUENCE NAME ' || seq));
  kind "char" := CASE WHEN seq IN (TABLE reprise.strict_identities) THEN 'a' ELSE 'd' END;
BEGIN
  IF NOT reprise.must_stay(seq) THEN
    CALL reprise.remake(seq, commands);
    RETURN;
  END IF;
  EXECUTE (SELECT string_agg(DISTINCT format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT', adrelid::regclass, it.col), ';')
    FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND objid = d.oid, reprise.converted(adrelid) AS it
    WHERE refclassid = 'pg_class'::regclass AND refobjid = revert_identity.seq AND it.seq = revert_identity.seq);
  CALL reprise.mark_identity(seq, kind);
  DELETE FROM reprise.strict_identities WHERE sequence = seq;
END $$;
