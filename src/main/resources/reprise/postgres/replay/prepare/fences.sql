-- What keeps a replayed session within its database and its user. See Fences.java.

-- No handler for OTHERS catches this error.
CREATE OR REPLACE FUNCTION reprise.refuse(what text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('reprise.run', true) <> '' THEN
    RAISE assert_failure USING MESSAGE = what, SCHEMA = 'reprise';
  END IF;
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION reprise.refuse_outside() RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE AS $$
  SELECT reprise.refuse({acts outside})
$$;

-- Flags that no rollback undoes: a session has the test URL's login, and there is code that no fence can follow.
-- Each is raised before the other is read, so a run never has both.
CREATE SEQUENCE IF NOT EXISTS reprise.lowered;
CREATE SEQUENCE IF NOT EXISTS reprise.unfenced;
ALTER SEQUENCE reprise.lowered RESTART;
ALTER SEQUENCE reprise.unfenced RESTART;

CREATE OR REPLACE FUNCTION reprise.require_own_logins() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT is_called FROM reprise.lowered) AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
    RAISE assert_failure USING MESSAGE = {unfenced}, SCHEMA = 'reprise';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION reprise.admit_unfenced() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
    RETURN;
  END IF;
  -- A read-only transaction leaves no code for a later session.
  PERFORM setval('reprise.unfenced', 1) WHERE NOT current_setting('transaction_read_only')::boolean;
  PERFORM reprise.require_own_logins();
END $$;

-- The captured user of a session that has the test URL's login, and only that user's role. The session may have set another.
CREATE OR REPLACE FUNCTION reprise.borrower() RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('reprise.borrowed', true) IS NULL THEN
    RETURN NULL;
  END IF;
  SET LOCAL reprise.borrowed TO DEFAULT;
  RETURN nullif(nullif(current_setting('reprise.borrowed'), ''), session_user);
END $$;

CREATE OR REPLACE FUNCTION reprise."SET ROLE"() RETURNS void LANGUAGE plpgsql AS 'BEGIN RAISE insufficient_privilege; END';
REVOKE ALL ON FUNCTION reprise."SET ROLE" FROM PUBLIC;

-- The server checks a change of role against the login.
CREATE OR REPLACE FUNCTION reprise.require_role(wanted text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  borrower text := reprise.borrower();
  needed text := CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END;
BEGIN
  IF EXISTS (SELECT FROM pg_roles WHERE rolname = wanted::name AND NOT pg_has_role(borrower, oid, needed)) THEN
    -- The error that this gets is the server's own, as production's was.
    PERFORM reprise."SET ROLE"();
  END IF;
END $$;

CREATE OR REPLACE PROCEDURE reprise.may_take(wanted text) LANGUAGE sql AS 'SELECT reprise.require_role(wanted)';

-- A command in runs, each all code or all one string or comment. No regular expression can end a dollar quote.
CREATE OR REPLACE FUNCTION reprise.runs(command text) RETURNS TABLE (run text, code boolean)
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  kept text[] := '{}';
  piece text COLLATE "C";
  previous text COLLATE "C" := '';
  closer text := '';
  escapes boolean;
  depth int := 0;
BEGIN
  code := true;
  FOR piece IN SELECT part[1] FROM regexp_matches(command COLLATE "C",
      $re$\$(?:[a-zA-Z_]\w*)?\$|\\[\\']|''|--|/\*|\*/|\w+|.$re$, 'g') AS part LOOP
    IF depth > 0 THEN
      depth := depth + CASE piece WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
    ELSIF closer <> '' THEN
      IF piece = closer OR (closer = $$'$$ AND piece = $$\'$$ AND NOT escapes) THEN
        closer := '';
      END IF;
    ELSIF piece = '"' THEN
      closer := piece;
    ELSIF piece IN ($$'$$, '--', '/*') OR (piece ~ '^[$].*[$]$' AND previous !~ '^[a-zA-Z_]') THEN
      depth := (piece = '/*')::int;
      closer := CASE piece WHEN '--' THEN chr(10) WHEN '/*' THEN '' ELSE piece END;
      escapes := previous IN ('e', 'E') OR current_setting('standard_conforming_strings') = 'off';
      run := array_to_string(kept, '');
      RETURN NEXT;
      kept := '{}';
      code := false;
    END IF;
    kept := kept || piece;
    previous := piece;
    IF NOT code AND depth = 0 AND closer = '' THEN
      run := array_to_string(kept, '');
      RETURN NEXT;
      kept := '{}';
      code := true;
    END IF;
  END LOOP;
  -- A closing tag can be missed, as in $q$a$b$q$. The rest then counts as code.
  run := array_to_string(kept, '');
  code := closer <> chr(10);
  RETURN NEXT;
END $body$;

-- Passes on SQL that is joined to more, if it leaves no quote, comment or statement open. Only then can it be checked alone.
CREATE OR REPLACE FUNCTION reprise.piece(piece text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF piece COLLATE "C" !~ $re$^([^'"$;/\\-]|'[^'\\]*'|"[^"]*"|-(?!-)|/(?![*]))*\Z$re$ THEN
    PERFORM reprise.refuse({open piece});
  END IF;
  RETURN piece;
END $body$;

CREATE OR REPLACE FUNCTION reprise.piece(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT $1';

-- Passes on a command of dynamic SQL. Its strings are data, unless it has code in them.
CREATE OR REPLACE FUNCTION reprise.checked(command text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  comment CONSTANT text COLLATE "C" := $$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$$;
  string CONSTANT text COLLATE "C" := $$\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$$;
  outside CONSTANT text COLLATE "C" := {outside};
  words text COLLATE "C" := command;
  has_code boolean;
  taken text[] COLLATE "C";
BEGIN
  -- No change of user can do without one of these words, however its quotes are read.
  IF words ~* $$\m(set_config|session_authorization|{runners}|{other runners})\M|u&|\msession\M.*\mauthorization\M$$ THEN
    PERFORM reprise.require_own_logins();
  ELSIF words ~* $$\m(do|function|procedure|routine|role)\M$$
    AND words !~* $$^[\s(]*(select|insert|update|delete|merge|with)\M[^;]*;?\s*\Z$$
  THEN
    taken := regexp_match(words, $$^(\s*set\s+(?:local\s+|session\s+)?role\s+)(?:to\s+|=\s*)?(?:(\w+)|"([^"]+)"|'([^'\\]+)')[\s;]*\Z$$, 'i');
    IF taken IS NULL THEN
      PERFORM reprise.require_own_logins();
    ELSIF coalesce(lower(taken[2]), taken[3], taken[4]) <> 'none' THEN
      PERFORM reprise.require_role(coalesce(lower(taken[2]), taken[3], taken[4]) COLLATE "default");
    ELSIF reprise.borrower() IS NOT NULL THEN
      RETURN taken[1] || quote_ident(reprise.borrower());
    END IF;
  END IF;
  -- Reading runs takes a second a megabyte, so a glance that sees too much rules most commands out.
  words := replace(CASE WHEN words ~ '[$]\w*[$]' THEN words || ';' || regexp_replace(words, comment, ' ', 'g')
    ELSE regexp_replace(words, '("[^"]*")|' || string || '|' || comment, ' \1', 'g') END, '"', ' ');
  IF words !~* outside AND words !~* $$\m(do|create|set_config|{runners}|{other runners})\M|u&|authorization\M|/\*|\*/$$ THEN
    RETURN reprise.amended(command);
  END IF;
  command := regexp_replace(regexp_replace(command COLLATE "C",
    $$\m(crosstab\s*\(\s*)([$]\d+)(?=\s*[,)])$$, $$\1reprise.checked(\2)$$, 'gi'),
    $$\m(crosstab\s*\(\s*(?:reprise\.checked\([$]\d+\)|e?(?:'[^']*')+|[$]\w*[$][^$]*[$]\w*[$])\s*,\s*)([$]\d+)(?=\s*\))$$,
    $$\1reprise.checked(\2)$$, 'gi');
  words := (SELECT string_agg(CASE WHEN code THEN replace(run, '"', ' "') ELSE ' ' END, '' ORDER BY ordinality)
    FROM reprise.runs(command COLLATE "C") WITH ORDINALITY);
  has_code := words ~* $$(^|;)\s*(do|create\s+(or\s+replace\s+)?(function|procedure))\M$$;
  IF replace(words, '"', '') ~* $$(,|\m(from|join|lateral|select)\s)\s*(\w+\s*\.\s*)?({other runners})\s*\((?!([\s,\d]|\me\M|::text|reprise\.checked\([$]\d+\))*\))$$ THEN
    PERFORM reprise.refuse({computes twice});
  END IF;
  IF words ~* $$\m({other runners})\M$$ THEN
    PERFORM reprise.checked(CASE WHEN joins THEN reprise.piece(given) ELSE given END)
    FROM reprise.runs(command COLLATE "C"), LATERAL (SELECT words ~* $$\m(connectby|xpath_table)\M$$,
      CASE WHEN run ^@ '$' THEN regexp_replace(run, $re$^[$]\w*[$]|[$]\w*[$]\Z$re$, '', 'g')
      ELSE replace(left(substr(run, 2), -1), $$''$$, $$'$$) END) AS strings (joins, given)
    WHERE NOT code AND (joins OR run ~* $$\m(select|values|table)\M$$);
  END IF;
  IF has_code THEN
    words := words || ';' || command || ';' || regexp_replace(command COLLATE "C", comment, ' ', 'g');
  ELSE
    -- No command begins behind these in plain SQL.
    words := regexp_replace(words, '\m(begin|then|else|loop)\M', ',', 'gi');
  END IF;
  words := replace(words, '"', '');
  IF words ~* outside THEN
    PERFORM reprise.refuse_outside();
  ELSIF words ~* $$\m(re)?set\s+(local\s+|session\s+)?session(_|\s+)authorization\M$$
      AND current_setting('reprise.login', true) <> '' THEN
    PERFORM reprise.refuse('would change its user by dynamic SQL');
  ELSIF words ~* $$\m(set_config|{runners})\s*\($$ AND NOT EXISTS (SELECT FROM pg_proc
      WHERE proname = ANY (string_to_array('set_config|{runners}', '|')::name[])
      AND pronamespace NOT IN ('pg_catalog'::regnamespace, 'reprise'::regnamespace)) THEN
    command := (SELECT string_agg(CASE WHEN code OR has_code THEN regexp_replace(run COLLATE "C",
        $$(?<![\w."]|\m(?:as|into|table|exists|references)\s+)(pg_catalog\.)?(?:"(set_config|{runners})"|(set_config|{runners}))(?=\s*\()$$,
        $$reprise.\2\3$$, 'gi') ELSE run END, '' ORDER BY ordinality)
      FROM reprise.runs(command COLLATE "C") WITH ORDINALITY);
  END IF;
  IF has_code OR words ~* $$\mu&|\msession(_|\s+)authorization\M|\m({other runners})\M$$
    OR (words ~* $$\m(set_config|{runners})\M$$ AND command COLLATE "C" ~* $$(?<!\mreprise\.)\m(set_config|{runners})\M$$)
  THEN
    PERFORM reprise.admit_unfenced();
  END IF;
  RETURN reprise.amended(command);
END $body$;

-- For an argument that turns out to be no text.
CREATE OR REPLACE FUNCTION reprise.checked(anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT $1';

-- Stand-ins for the server's functions that run a query. That is their first argument of type text.
DO $$
DECLARE
  command text;
BEGIN
  FOR command IN SELECT format('CREATE OR REPLACE FUNCTION reprise.%1$I(%2$s) RETURNS %3$s LANGUAGE sql AS %4$L;'
      ' GRANT EXECUTE ON FUNCTION reprise.%1$I(%2$s) TO PUBLIC',
      proname, pg_get_function_arguments(oid), pg_get_function_result(oid),
      format('SELECT * FROM pg_catalog.%I(%s)', proname, (
        SELECT string_agg(format(CASE WHEN n = array_position(proargtypes::oid[], 'text'::regtype::oid) + 1
          THEN 'reprise.checked($%s)' ELSE '$%s' END, n), ', ' ORDER BY n) FROM generate_series(1, pronargs) AS n)))
    FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND proname = ANY (string_to_array('{runners}', '|')::name[])
  LOOP
    EXECUTE command;
  END LOOP;
END $$;

-- The server checks a change of user against the test URL's, and resets to that one. This takes the
-- captured user for it. So does dropping a role, in a session that has only borrowed that user's.
-- It gives the setting and the value with which to do so.
CREATE OR REPLACE FUNCTION reprise.user_setting(text, text) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  login text := pg_catalog.current_setting('reprise.login', true);
  borrowed text := pg_catalog.current_setting('reprise.borrowed', true);
BEGIN
  IF pg_catalog.lower($1) OPERATOR(pg_catalog.=) 'session_authorization' AND login IS NOT NULL THEN
    -- The session may have set another. This resets it to what the gateway gave at the login.
    SET LOCAL reprise.login TO DEFAULT;
    login := pg_catalog.current_setting('reprise.login');
  END IF;
  IF pg_catalog.lower($1 COLLATE "C") OPERATOR(pg_catalog.=) ANY ('{role, session_authorization}') AND borrowed IS NOT NULL THEN
    borrowed := coalesce(reprise.borrower(), session_user);
    PERFORM reprise.require_role($2);
  END IF;
  IF pg_catalog.lower($1) OPERATOR(pg_catalog.=) 'role' AND $2 OPERATOR(pg_catalog.=) 'none' THEN
    RETURN ARRAY[$1, coalesce(borrowed, $2)];
  ELSIF (pg_catalog.lower($1) OPERATOR(pg_catalog.=) 'session_authorization' AND login OPERATOR(pg_catalog.<>) '') IS NOT TRUE THEN
    RETURN ARRAY[$1, $2];
  ELSIF $2 OPERATOR(pg_catalog.<>) login AND EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname OPERATOR(pg_catalog.=) $2)
      AND NOT (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname OPERATOR(pg_catalog.=) login) THEN
    -- The error that this gets is the server's own, as production's was.
    PERFORM FROM pg_catalog.pg_authid;
    RAISE insufficient_privilege;
  ELSIF borrowed = coalesce($2, login) THEN
    RETURN ARRAY['role', borrowed];
  END IF;
  RETURN ARRAY[$1, coalesce($2, login)];
END $$;

CREATE OR REPLACE FUNCTION reprise.set_config(text, text, boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  wanted text[] := reprise.user_setting($1, $2);
  shown text := pg_catalog.set_config(wanted[1], wanted[2], $3);
BEGIN
  RETURN CASE WHEN pg_catalog.lower($1) OPERATOR(pg_catalog.=) 'role' AND $2 OPERATOR(pg_catalog.=) 'none' THEN $2 ELSE shown END;
END $$;

-- Stands for a command, which needs no right to call set_config.
CREATE OR REPLACE PROCEDURE reprise.become(who text, locally boolean) LANGUAGE plpgsql AS $$
DECLARE
  wanted text[] := reprise.user_setting('session_authorization', who);
BEGIN
  EXECUTE pg_catalog.format('SET %s %I = %s', CASE WHEN locally THEN 'LOCAL' END, wanted[1],
    coalesce(pg_catalog.quote_literal(wanted[2]), 'DEFAULT'));
END $$;

-- The database's default privileges may say otherwise.
GRANT EXECUTE ON ROUTINE reprise.refuse, reprise.refuse_outside, reprise.runs, reprise.checked(text), reprise.checked(anyelement),
  reprise.piece(text), reprise.piece(anyelement),
  reprise.user_setting, reprise.set_config, reprise.become, reprise.borrower, reprise.require_role, reprise.may_take,
  reprise.require_own_logins, reprise.admit_unfenced TO PUBLIC;
