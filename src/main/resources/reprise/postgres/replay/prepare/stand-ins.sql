-- What a test database needs to give back production's clock and generated values. A replayed
-- step passes them in settings that last for its transaction. Outside a replay, each function
-- acts like the one that it stands in for.
CREATE SCHEMA IF NOT EXISTS reprise;
CREATE SEQUENCE IF NOT EXISTS reprise.spare;
-- Holds the OID of a sequence that gave more values than in production. No rollback undoes that.
CREATE SEQUENCE IF NOT EXISTS reprise.extra_draw;
CREATE TABLE IF NOT EXISTS reprise.identities (sequence regclass PRIMARY KEY);
GRANT USAGE ON SCHEMA reprise TO PUBLIC;
-- For a client's lastval, after it has drawn a spare value.
GRANT SELECT ON SEQUENCE reprise.spare TO PUBLIC;

CREATE OR REPLACE FUNCTION reprise.now() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT coalesce(nullif(pg_catalog.current_setting('reprise.now', true), '')::timestamptz,
    pg_catalog.now())
$$;

-- A result's column is named after its function.
DO $$
DECLARE
  name text;
BEGIN
  FOREACH name IN ARRAY ARRAY['transaction_timestamp', 'current_timestamp', 'localtimestamp',
                              'current_date', 'current_time', 'localtime'] LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION reprise.%I() RETURNS timestamptz'
                   ' LANGUAGE sql STABLE PARALLEL SAFE AS %L', name, 'SELECT reprise.now()');
  END LOOP;
END $$;

-- A session that only borrows its user's role is told that user's name.
CREATE OR REPLACE FUNCTION reprise."session_user"() RETURNS name LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT coalesce(pg_catalog.current_setting('reprise.borrowed', true)::name, session_user)
$$;

-- A session that was on a replica is told so.
CREATE OR REPLACE FUNCTION reprise.pg_is_in_recovery() RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT coalesce(pg_catalog.current_setting('reprise.replica', true) OPERATOR(pg_catalog.=) 'on', false)
$$;

-- A question about production's database is one about this one.
DO $$
DECLARE
  types oidvector;
BEGIN
  FOR types IN SELECT proargtypes FROM pg_proc
    WHERE proname = 'has_database_privilege' AND pronamespace = 'pg_catalog'::regnamespace
  LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION reprise.has_database_privilege(%s) RETURNS boolean'
      ' LANGUAGE sql STABLE PARALLEL SAFE AS %L', oidvectortypes(types),
      format('SELECT pg_catalog.has_database_privilege(%s)', (
        SELECT string_agg(CASE WHEN n = cardinality(types) - 1 AND type = 'text'::regtype
          THEN format('CASE $%s WHEN %L THEN pg_catalog.current_database()::text ELSE $%1$s END', n, database)
          ELSE '$' || n::text END, ', ' ORDER BY n)
        FROM reprise.production, unnest(types) WITH ORDINALITY AS arguments (type, n))));
  END LOOP;
END $$;

-- The setting with the values of a column, or of a sequence if that is empty. SET would cut a name short at 63 bytes.
CREATE OR REPLACE FUNCTION reprise.slot(relation regclass, col text) RETURNS text
LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.textcat(pg_catalog.textcat('reprise.given', relation::pg_catalog.oid::pg_catalog.text),
    pg_catalog.textcat('_', pg_catalog.to_hex(pg_catalog.hashtextextended(col COLLATE pg_catalog."C", 0))))
$$;

-- Whether a list of given values is too long to copy for each of them, or is only the mark of where it goes on.
CREATE OR REPLACE FUNCTION reprise.needs_page(given text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT pg_catalog.octet_length(given) OPERATOR(pg_catalog.>) 1000 OR pg_catalog.starts_with(given, E'\x1e+')
$$;

-- The first few values of such a list. It is halved until it is short, so a value is copied log n times. The second halves
-- wait on a stack of further settings, and each first half ends in chr(30), + and the depth at which the list goes on.
CREATE OR REPLACE FUNCTION reprise.page(slot text, given text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  items text[] := string_to_array(given, chr(31));
  depth int;
  half int;
BEGIN
  IF given ^@ E'\x1e+' THEN
    items := string_to_array(current_setting(slot || '_' || substr(given, 3)), chr(31));
  END IF;
  depth := CASE WHEN items[cardinality(items)] ^@ E'\x1e+' THEN substr(items[cardinality(items)], 3)::int ELSE 0 END;
  WHILE cardinality(items) > 20 LOOP
    depth := depth + 1;
    half := cardinality(items) / 2;
    given := {setter}(slot || '_' || depth::text, array_to_string(items[half + 1:], chr(31)), true);
    items := items[:half] || (E'\x1e+' || depth::text);
  END LOOP;
  RETURN array_to_string(items, chr(31));
END $$;

-- Takes the next of the values that were given, which are separated by chr(31). One that had no effect is chr(30).
CREATE OR REPLACE FUNCTION reprise.take(relation regclass, col text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  slot text := reprise.slot(relation, col);
  given text := nullif(pg_catalog.current_setting(slot, true), '');
  head text;
BEGIN
  IF reprise.needs_page(given) THEN
    given := reprise.page(slot, given);
  END IF;
  head := pg_catalog.split_part(given, pg_catalog.chr(31), 1);
  given := {setter}(slot, coalesce(pg_catalog.substr(given, pg_catalog.length(head) + 2), ''), true);
  RETURN nullif(head, pg_catalog.chr(30));
END $$;

-- Stands for a default that makes up a value. Being an argument, that is computed in any case.
-- These settings alter how a value is read, and not how it is printed.
CREATE OR REPLACE FUNCTION reprise.instead(given text, fresh anyelement) RETURNS anyelement
LANGUAGE plpgsql SET array_nulls = on SET xmloption = content AS $$
BEGIN
  IF given IS NULL THEN
    RETURN fresh;
  END IF;
  RETURN given;
END $$;

-- Stands for the n-th of a statement's own calls that make up a value. A setting holds 128 of those. See StoredCalls.java.
CREATE OR REPLACE FUNCTION reprise.stored(n int, fresh anyelement) RETURNS anyelement
LANGUAGE plpgsql AS $$
DECLARE
  given text := pg_catalog.split_part(
    pg_catalog.current_setting(reprise.slot('-', pg_catalog.textcat('calls', pg_catalog.int4div(pg_catalog.int4mi(n, 1), 128)::pg_catalog.text))),
    pg_catalog.chr(31), pg_catalog.int4pl(pg_catalog.int4mod(pg_catalog.int4mi(n, 1), 128), 1));
BEGIN
  IF given = pg_catalog.chr(30) THEN
    RETURN fresh;
  END IF;
  RETURN given;
END $$;

-- A new large object gets production's OID, by which later requests name it.
CREATE OR REPLACE FUNCTION reprise.lo_create(oid) RETURNS oid LANGUAGE sql STRICT AS $$
  SELECT pg_catalog.lo_create(coalesce(reprise.take('-', 'object')::pg_catalog.oid, $1))
$$;

CREATE OR REPLACE FUNCTION reprise.lo_from_bytea(oid, bytea) RETURNS oid LANGUAGE sql STRICT AS $$
  SELECT pg_catalog.lo_from_bytea(coalesce(reprise.take('-', 'object')::pg_catalog.oid, $1), $2)
$$;

CREATE OR REPLACE FUNCTION reprise.lo_creat(int) RETURNS oid LANGUAGE sql STRICT AS $$
  SELECT coalesce(pg_catalog.lo_create(reprise.take('-', 'object')::pg_catalog.oid), pg_catalog.lo_creat($1))
$$;

-- The running clocks of the database's code. They stand still for a statement whose trigger stores one.
DO $$
DECLARE
  name text;
BEGIN
  FOREACH name IN ARRAY ARRAY['clock_timestamp', 'statement_timestamp'] LOOP
    EXECUTE format($define$
      CREATE OR REPLACE FUNCTION reprise.%1$s() RETURNS timestamptz LANGUAGE sql %2$s PARALLEL SAFE AS $body$
        SELECT coalesce(nullif(pg_catalog.current_setting(%3$L, true), '')::pg_catalog.timestamptz, pg_catalog.%1$s())
      $body$
      $define$, name, CASE name WHEN 'statement_timestamp' THEN 'STABLE' END, reprise.slot('-', 'clock'));
  END LOOP;
END $$;

-- Replaces a value that was just drawn, also for currval and lastval. Anyone may call it, but only one who may
-- draw from the sequence has that value. A SET clause would double its cost, so every name is qualified.
CREATE OR REPLACE FUNCTION reprise.redraw(seq regclass, fresh bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  slot pg_catalog.text := reprise.slot(seq, '');
  given pg_catalog.text := pg_catalog.current_setting(slot, true);
  cut int;
BEGIN
  IF reprise.needs_page(given) THEN
    given := reprise.page(slot, given);
  END IF;
  cut := pg_catalog.strpos(given, pg_catalog.chr(31));
  IF cut OPERATOR(pg_catalog.>) 0 AND pg_catalog.currval(seq) OPERATOR(pg_catalog.=) fresh THEN
    slot := pg_catalog.set_config(slot, pg_catalog.right(given, OPERATOR(pg_catalog.-) cut), true);
    RETURN pg_catalog.setval(seq, pg_catalog.split_part(given, pg_catalog.chr(31), 1)::bigint);
  END IF;
  RETURN reprise.count_on(seq, fresh, slot, given);
END $$;

-- The same, once only the list's last item is left. That is FIRST:LAST, where LAST is production's last, or
-- >LAST if that has been handed out, or '?' if none is known. Then a statement gets spare ones from the far
-- end, which no captured row has. With '=' it keeps its own.
CREATE OR REPLACE FUNCTION reprise.count_on(seq regclass, fresh bigint, slot text, given text) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  value numeric;
  last numeric;
  step bigint;
  listed int;
BEGIN
  IF coalesce(current_setting('reprise.run', true), '') = '' OR given = '=' THEN
    RETURN fresh;
  ELSIF currval(seq) IS DISTINCT FROM fresh THEN
    RAISE insufficient_privilege;
  END IF;
  step := (pg_sequence_parameters(seq)).increment;
  IF given ^@ '>' THEN
    last := substr(given, 2);
    value := last + step;
  ELSIF given NOT IN ('', '?') THEN
    last := nullif(split_part(given, ':', 2), '');
    value := split_part(given, ':', 1);
  END IF;
  IF coalesce(given, '') = '' OR (value - last) * step > 0 THEN
    PERFORM setval('reprise.extra_draw', seq::oid::bigint) FROM reprise.positions WHERE name = seq::text;
  END IF;
  IF value IS NOT NULL THEN
    -- The next values are listed, since reprise.redraw takes those faster.
    listed := least(greatest(div(last - value, step) - 1, 0), 50);
    given := concat_ws(':', value + (listed + 1) * step, last);
    IF listed > 0 THEN
      given := (SELECT string_agg((value + n * step)::text || chr(31), '' ORDER BY n) FROM generate_series(1, listed) AS n) || given;
    END IF;
    slot := set_config(slot, given, true);
    RETURN setval(seq, value::bigint);
  ELSIF current_setting('transaction_read_only')::boolean THEN
    -- The sequence is temporary, and the spare one may not be drawn from.
    RETURN fresh;
  END IF;
  -- The column may be an integer, unless the sequence has outgrown that.
  RETURN (SELECT CASE WHEN step > 0 THEN least(seqmax, bound) - nextval('reprise.spare')
    ELSE greatest(seqmin, -bound - 1) + nextval('reprise.spare') END
    FROM pg_sequence, (SELECT CASE WHEN abs(fresh) <= 2147483647 THEN 2147483647 END) AS b (bound)
    WHERE seqrelid = seq);
END $$;

-- A commit runs the rest of each query that its transaction declared WITH HOLD.
CREATE OR REPLACE PROCEDURE reprise.run_held_cursors() LANGUAGE plpgsql AS $$
DECLARE held pg_catalog.text;
BEGIN
  FOR held IN SELECT name FROM pg_catalog.pg_cursors
    WHERE is_holdable AND creation_time OPERATOR(pg_catalog.>=) pg_catalog.now()
  LOOP
    EXECUTE pg_catalog.format('MOVE ALL FROM %I', held);
  END LOOP;
END $$;

-- The real nextval runs with the caller's rights.
CREATE OR REPLACE FUNCTION reprise.nextval(seq regclass) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN reprise.redraw(seq, pg_catalog.nextval(seq));
END $$;

-- An identity asks for no rights on its sequence. Its stand-in holds the OIDs of those sequences, which spares it a query.
CREATE OR REPLACE PROCEDURE reprise.define_identity_stand_in() LANGUAGE plpgsql AS $outer$
BEGIN
  EXECUTE format($define$
    CREATE OR REPLACE FUNCTION reprise.nextval(seq regclass, of_identity boolean) RETURNS bigint
    LANGUAGE plpgsql SECURITY DEFINER AS $$
    BEGIN
      IF pg_catalog.jsonb_exists(%L, seq::pg_catalog.oid::pg_catalog.text) THEN
      ELSIF NOT EXISTS (SELECT FROM reprise.identities WHERE pg_catalog.oideq(sequence, seq)) THEN
        RAISE insufficient_privilege;
      END IF;
      RETURN reprise.redraw(seq, pg_catalog.nextval(seq));
    END $$
    $define$, (SELECT jsonb_object_agg(sequence::oid, true) FROM reprise.identities));
END $outer$;
CALL reprise.define_identity_stand_in();

-- The database's default privileges may say otherwise.
GRANT EXECUTE ON ALL ROUTINES IN SCHEMA reprise TO PUBLIC;
