-- What keeps a replayed command from meeting the stand-ins. See AmendedCommands.java, which leads to these.

-- The settings in which the present transaction has been given values.
CREATE OR REPLACE FUNCTION reprise.given() RETURNS jsonb
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE filled (relation, col) AS (
    SELECT attrelid, attname FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    UNION SELECT inhparent, col FROM filled JOIN pg_inherits ON inhrelid = relation
  ), pages (page) AS (
    SELECT 0 UNION ALL SELECT page + 1 FROM pages WHERE current_setting(reprise.slot('-', 'calls' || page::text), true) <> ''
  )
  SELECT jsonb_object_agg(slot, current_setting(slot, true)) FROM (
    SELECT reprise.slot(relation, col) FROM filled
    UNION SELECT reprise.slot(seqrelid, '') FROM pg_sequence
    UNION SELECT reprise.slot('-', unnest('{clock, object}'::text[]))
    UNION SELECT reprise.slot('-', 'calls' || page::text) FROM pages
    UNION SELECT reprise.slot(tgrelid, E'\x1erows') FROM pg_trigger WHERE tgname ^@ '~reprise_inserted_'
    UNION SELECT 'reprise.now') AS heads (head),
    LATERAL (SELECT head UNION ALL SELECT head || '_' || depth::text
      FROM generate_series(1, substring(current_setting(head, true), E'\x1e[+]([0-9]+)\\Z')::int) AS depth) AS slots (slot)
  WHERE current_setting(slot, true) <> ''
$$;

-- A SET clause would put its setting back.
CREATE OR REPLACE PROCEDURE reprise.reset_all() LANGUAGE plpgsql AS $$
DECLARE
  kept pg_catalog.jsonb := reprise.given();
BEGIN
  RESET ALL;
  PERFORM {setter}(key, value, true) FROM pg_catalog.jsonb_each_text(kept);
END $$;

-- The first relation of that name on the path, but for one.
CREATE OR REPLACE FUNCTION reprise.named(written text, path name[], but oid) RETURNS regclass
LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
  SELECT c.oid::regclass FROM parse_ident(written) AS parts, CAST(parts[cardinality(parts) - 1] AS name) AS space,
    pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relname = parts[cardinality(parts)]::name AND c.oid <> but
    AND CASE WHEN space = 'pg_temp' THEN n.oid = pg_my_temp_schema() ELSE coalesce(nspname = space, nspname = ANY (path)) END
  ORDER BY array_position(path, nspname) LIMIT 1
$$;

-- A row that is visible though its transaction is under way is this one's.
CREATE OR REPLACE FUNCTION reprise.is_new(relation regclass) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN later < 1 << 30 THEN pg_xact_status((own + later)::text::xid8) = 'in progress' ELSE false END
  FROM pg_class c, CAST(pg_current_xact_id_if_assigned()::text AS bigint) AS own,
    CAST((c.xmin::text::bigint - own) & 4294967295 AS bigint) AS later
  WHERE c.oid = relation
$$;

-- Gives a table the defaults and identities that it would have taken from production's definitions.
CREATE OR REPLACE PROCEDURE reprise.fit_new_table(made regclass, words text, path name[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  command text;
BEGIN
  FOR command IN
    SELECT format('ALTER TABLE ONLY %s ALTER %I DROP DEFAULT', made, col) FROM reprise.converted(made), pg_class c
    WHERE c.oid = made AND NOT (relispartition AND current_setting('server_version_num')::int >= 170000)
    UNION ALL
    -- A copy asks for values under its own name, and an heir under its root's, if it has just one.
    SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', made, attname,
      regexp_replace(fill, $$(reprise\.take\(+')\d+$$, $$\1$$ || made::oid::text))
    FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum, pg_get_expr(adbin, adrelid) AS fill
    WHERE adrelid = made AND strpos(fill, 'reprise.take(') > 0
      AND (attinhcount = 0 OR (SELECT count(*) > 1 FROM pg_inherits WHERE inhrelid = made))
    UNION ALL
    SELECT reprise.identity_like(seq, made, col, '')
    FROM regexp_matches(words COLLATE "C", $$[(,]\s*like\M\s*({name})([^,)]*)$$, 'gi') AS clause,
      reprise.converted(reprise.named(clause[1] COLLATE "default", path, made))
      JOIN pg_attribute ON attrelid = made AND attname = col AND attidentity = ''
    WHERE clause[2] ~* $$including\s+(all|identity)(?!.*excluding\s+(?:all|identity))$$
  LOOP
    EXECUTE command;
  END LOOP;
END $body$;

-- Makes identities again of the columns that a command alters, and notes them.
CREATE OR REPLACE PROCEDURE reprise.revert_altered(relation regclass, words text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  identity record;
  reverted text[] := '{}';
BEGIN
  FOR identity IN SELECT * FROM reprise.converted(relation)
    WHERE seq::text = pg_get_serial_sequence(relation::text, col) AND col IN (
      SELECT (parse_ident(clause[1]))[1]::name FROM regexp_matches(words COLLATE "C",
        $$\malter\M\s*(?:column\M\s*)?({word})\s*\m(?:type|restart|drop|add|set(?!\s*(?:[(]|statistics|storage|compression|not)))\M$$,
        'gi') AS clause)
  LOOP
    reverted := reverted || identity.seq::text;
    CALL reprise.revert_identity(identity.seq, relation, identity.col);
  END LOOP;
  EXECUTE format('SET LOCAL reprise.reverted = %L', reverted);
END $body$;

CREATE OR REPLACE PROCEDURE reprise.convert_reverted() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  seq regclass;
BEGIN
  FOR seq IN SELECT objid FROM unnest(nullif(current_setting('reprise.reverted', true), '')::text[]) AS written
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = to_regclass(written) AND deptype = 'i'
  LOOP
    CALL reprise.convert_identity(seq);
    CALL reprise.define_identity_stand_in();
  END LOOP;
  SET LOCAL reprise.reverted = '';
END $$;

-- The defaults that a command has been shown otherwise, each with the table and column under which it asks for values.
CREATE TABLE IF NOT EXISTS reprise.lifted (relation regclass, col name, asker oid, asked text, fill text);
-- A publication of all tables would forbid a DELETE.
ALTER TABLE reprise.lifted REPLICA IDENTITY FULL;

-- A default is cast to its column's new type from its own, which a stand-in's cast would hide.
CREATE OR REPLACE PROCEDURE reprise.lift_casts(relation regclass, words text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  it record;
BEGIN
  FOR it IN
    WITH RECURSIVE family (oid) AS (SELECT relation::oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid)
    SELECT adrelid::regclass AS part, attname, pieces FROM family JOIN pg_attrdef ON adrelid = family.oid
      JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum, regexp_matches(pg_get_expr(adbin, adrelid),
        $$^reprise[.]instead[(]reprise[.]take[(]+'(\d+)'[^,]*, '((?:[^']|'')*)'::text[)], fresh => [(](.*)[)]::[^()]*[)]$$ || '$') AS pieces
    WHERE attname IN (SELECT (parse_ident(clause[1]))[1]::name FROM regexp_matches(words COLLATE "C",
      $$\malter\M\s*(?:column\M\s*)?({word})\s*\m(?:set\s+data\s+)?type\M$$, 'gi') AS clause)
  LOOP
    EXECUTE format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', it.part, it.attname, it.pieces[3]);
    INSERT INTO reprise.lifted SELECT it.part, it.attname, it.pieces[1]::oid, replace(it.pieces[2], $$''$$, $$'$$), pg_get_expr(adbin, adrelid)
    FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = it.part AND attname = it.attname;
  END LOOP;
END $body$;

-- Parents whose defaults differ only in the tables under which they ask for values get the first one's.
CREATE OR REPLACE PROCEDURE reprise.align_parents(words text, path name[])
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  it record;
BEGIN
  FOR it IN
    SELECT * FROM (
      SELECT adrelid::regclass AS parent, attname, fill, first_value(fill) OVER (
        PARTITION BY attname, regexp_replace(fill, $$(reprise\.take\(+')\d+$$, $$\1$$) ORDER BY place) AS common
      FROM regexp_matches(substring(words COLLATE "C", $$(?i)\minherits\s*[(]([^)]*)$$), $$({name})$$, 'g') WITH ORDINALITY AS parents (written, place)
        JOIN pg_attrdef ON adrelid = reprise.named(written[1] COLLATE "default", path, 0)
        JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum, pg_get_expr(adbin, adrelid) AS fill) AS defaults
    WHERE fill <> common
  LOOP
    INSERT INTO reprise.lifted VALUES (it.parent, it.attname, NULL, NULL, it.fill);
    EXECUTE format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', it.parent, it.attname, it.common);
  END LOOP;
END $body$;

-- Gives those defaults their stand-ins again, unless the command has set others.
CREATE OR REPLACE PROCEDURE reprise.put_back() LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text;
BEGIN
  FOR command IN
    WITH taken AS (DELETE FROM reprise.lifted RETURNING *)
    SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', relation, col, CASE WHEN asker IS NULL THEN fill
      ELSE format('reprise.instead(reprise.take(%L::oid, %L), fresh => (%s)::%s)', asker, asked, fill, format_type(atttypid, -1)) END)
    FROM taken JOIN pg_attribute ON attrelid = relation AND attname = col JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE asker IS NULL OR pg_get_expr(adbin, adrelid) = fill
  LOOP
    EXECUTE command;
  END LOOP;
END $$;

-- From version 17 on, a table takes its parent's identities as it is attached, may have none of its own, and loses them as it is detached.
CREATE OR REPLACE PROCEDURE reprise.fit_partition(parent regclass, part regclass, attaches boolean, done boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text;
BEGIN
  FOR command IN
    SELECT format('CALL reprise.revert_identity(%L, %L, %L)', seq, part, col) FROM reprise.converted(part)
    WHERE attaches AND NOT done AND seq::text = pg_get_serial_sequence(part::text, col)
    UNION ALL
    SELECT format('ALTER TABLE %s ALTER %I %s', part, col,
      CASE WHEN attaches THEN format('SET DEFAULT reprise.nextval(%L, true)', seq) ELSE 'DROP DEFAULT' END)
    FROM reprise.converted(parent)
    WHERE done AND attaches = (SELECT relispartition FROM pg_class WHERE oid = part)
      AND CASE WHEN attaches THEN part IN (SELECT relid FROM pg_partition_tree(parent))
        ELSE (col, seq) IN (SELECT * FROM reprise.converted(part)) END
  LOOP
    EXECUTE command;
  END LOOP;
END $$;

-- A client's DISABLE TRIGGER ALL or USER also reaches the triggers that hand out values.
CREATE OR REPLACE PROCEDURE reprise.enable_stand_ins(relation regclass) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text;
BEGIN
  FOR command IN
    WITH RECURSIVE family (oid) AS (SELECT relation::oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = family.oid)
    SELECT format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', tgrelid::regclass, tgname)
    FROM family JOIN pg_trigger ON tgrelid = family.oid WHERE tgname ^@ '~reprise_inserted_' AND tgenabled <> 'A'
  LOOP
    EXECUTE command;
  END LOOP;
END $$;

-- The words are a command's, without its strings and comments. The database's own event triggers do not see this work.
-- Anyone may call it, since it only exchanges an identity and its stand-in, or alters what the caller has just made.
CREATE OR REPLACE PROCEDURE reprise.attend(words text, done boolean, path name[], home name)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error
SET quote_all_identifiers = off SET DateStyle = ISO SET extra_float_digits = 3 AS $body$
DECLARE
  head text[] := regexp_match(words COLLATE "C",
    $$^\s*(create|alter)\M((?:\s+(?:global|local|temp|temporary|unlogged|foreign))*)\s+table\M\s*(?:if\s+(?:not\s+)?exists\M\s*)?(?:only\M[\s(]*)?({name})$$, 'i');
  alters boolean := lower(head[1]) = 'alter';
  relation regclass := reprise.named(head[3], CASE WHEN alters THEN path
    WHEN head[2] ~* 'temp' THEN ARRAY[pg_my_temp_schema()::regnamespace::name] ELSE ARRAY[home] END, 0);
  moved text[] := regexp_match(words COLLATE "C", $$\m(at|de)tach\s+partition\M\s*({name})$$, 'i');
  usual text := current_setting('session_replication_role');
  mutes boolean := EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled = 'O' AND evtname !~ '^reprise_');
BEGIN
  IF (relation IS NULL AND (alters OR done)) OR current_setting('transaction_read_only')::boolean
    OR coalesce(current_setting('reprise.run', true), '') = ''
    OR (moved IS NOT NULL AND current_setting('server_version_num')::int < 170000)
    OR (alters AND NOT done AND moved IS NULL AND words !~* $$\mtype\M$$ AND NOT EXISTS (SELECT FROM reprise.converted(relation)))
  THEN
    RETURN;
  END IF;
  IF mutes THEN
    SET LOCAL session_replication_role = replica;
  END IF;
  IF moved IS NOT NULL THEN
    CALL reprise.fit_partition(relation, reprise.named(moved[2], path, 0), lower(moved[1]) = 'at', done);
  ELSIF alters AND done THEN
    CALL reprise.convert_reverted();
    CALL reprise.enable_stand_ins(relation);
  ELSIF alters THEN
    CALL reprise.revert_altered(relation, words);
    CALL reprise.lift_casts(relation, words);
  ELSIF NOT done THEN
    CALL reprise.align_parents(words, path);
  ELSIF reprise.is_new(relation) THEN
    CALL reprise.fit_new_table(relation, words, path);
    IF NOT EXISTS (SELECT FROM pg_event_trigger) AND EXISTS (SELECT FROM pg_class WHERE oid = relation
      AND relkind IN ('r', 'p') AND relpersistence <> 't' AND pg_has_role(relowner, 'USAGE'))
    THEN
      CALL reprise.guard(relation);
    END IF;
  END IF;
  IF done AND EXISTS (TABLE reprise.lifted) THEN
    CALL reprise.put_back();
  END IF;
  IF mutes THEN
    EXECUTE format('SET LOCAL session_replication_role = %L', usual);
  END IF;
END $body$;

CREATE OR REPLACE PROCEDURE reprise.before_command(words text) LANGUAGE plpgsql AS $$
BEGIN
  CALL reprise.attend(words, false, pg_catalog.current_schemas(true), NULL);
END $$;

CREATE OR REPLACE PROCEDURE reprise.after_command(words text) LANGUAGE plpgsql AS $$
BEGIN
  CALL reprise.attend(words, true, pg_catalog.current_schemas(true), pg_catalog.current_schema());
END $$;

-- Does to dynamic SQL what AmendedCommands.java does to code.
CREATE OR REPLACE FUNCTION reprise.amended(commands text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  part record;
  command text := '';
  words text COLLATE "C" := '';
  whole text := '';
BEGIN
  IF commands COLLATE "C" !~* $$\m(reset|(create|alter)\M.*\mtable)\M$$ OR strpos(commands COLLATE "C", 'reprise.after_command') > 0 THEN
    RETURN commands;
  END IF;
  FOR part IN SELECT coalesce(piece[1], run) AS piece, code
    FROM reprise.runs(commands COLLATE "C" || E'\n;') WITH ORDINALITY AS runs
      LEFT JOIN regexp_matches(CASE WHEN code THEN run END COLLATE "C", '"[^"]*"|[^;"]+|.', 'g')
        WITH ORDINALITY AS pieces (piece, place) ON true
    ORDER BY runs.ordinality, place
  LOOP
    IF NOT part.code OR part.piece <> ';' THEN
      command := command || part.piece;
      words := words || CASE WHEN part.code THEN part.piece ELSE ' ' END;
      CONTINUE;
    ELSIF words ~* $${resets}$$ THEN
      command := 'CALL reprise.reset_all()';
    ELSIF words ~* $${alters}$$ THEN
      command := format('CALL reprise.before_command(%L); %s; CALL reprise.after_command(%1$L)', words, command);
    ELSIF words ~* $${copies}$$ THEN
      command := format('%s; CALL reprise.after_command(%L)', command, words);
    END IF;
    whole := whole || command || ';';
    command := '';
    words := '';
  END LOOP;
  RETURN CASE WHEN whole = commands || E'\n;' OR command <> '' THEN commands ELSE whole END;
END $body$;

GRANT EXECUTE ON ROUTINE reprise.given, reprise.reset_all, reprise.attend, reprise.before_command, reprise.after_command,
  reprise.amended TO PUBLIC;
