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
  SELECT reprise.refuse('would act outside the test database')
$$;

-- Passes on a command of dynamic SQL. Its strings are data, unless it has code in them.
CREATE OR REPLACE FUNCTION reprise.checked(command text) RETURNS text
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  comment CONSTANT text := $$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$$;
  string CONSTANT text := $$\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$$;
  words text COLLATE "C" := regexp_replace(command COLLATE "C", '("[^"]*")|' || string || '|' || comment, ' \1', 'g');
BEGIN
  IF words ~* $$\$[a-z_]*\$|(^|;)\s*(do|create\s+(or\s+replace\s+)?(function|procedure))\M$$ THEN
    words := words || ';' || command || ';' || regexp_replace(command COLLATE "C", comment, ' ', 'g');
  END IF;
  words := replace(words, '"', '');
  IF words ~* {outside} THEN
    PERFORM reprise.refuse_outside();
  ELSIF words ~* $$\m(re)?set\s+(local\s+|session\s+)?session(_|\s+)authorization\M$$
      AND current_setting('reprise.login', true) <> '' THEN
    PERFORM reprise.refuse('would change its user by dynamic SQL');
  ELSIF words ~* $$\mset_config\s*\($$ AND NOT EXISTS (SELECT FROM pg_proc WHERE proname = 'set_config'
      AND pronamespace NOT IN ('pg_catalog'::regnamespace, 'reprise'::regnamespace)) THEN
    RETURN regexp_replace(command COLLATE "C", $$(?<![\w."])(pg_catalog\.)?("set_config"|set_config)(?=\s*\()$$,
      'reprise.set_config', 'gi');
  END IF;
  RETURN command;
END $body$;

-- The server checks a change of user against the test URL's, and resets to that one. This takes the
-- captured user for it. So does dropping a role, in a session that has only borrowed that user's.
CREATE OR REPLACE FUNCTION reprise.set_config(text, text, boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  login text := pg_catalog.current_setting('reprise.login', true);
  borrowed text := pg_catalog.current_setting('reprise.borrowed', true);
BEGIN
  IF pg_catalog.lower($1) = 'role' AND $2 = 'none' THEN
    PERFORM pg_catalog.set_config($1, coalesce(borrowed, $2), $3);
    RETURN $2;
  ELSIF (pg_catalog.lower($1) = 'session_authorization' AND login <> '') IS NOT TRUE THEN
    RETURN pg_catalog.set_config($1, $2, $3);
  ELSIF $2 <> login AND EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = $2)
      AND NOT (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = login) THEN
    -- The error that this gets is the server's own, as production's was.
    PERFORM FROM pg_catalog.pg_authid;
    RAISE insufficient_privilege;
  ELSIF borrowed = coalesce($2, login) THEN
    RETURN pg_catalog.set_config('role', borrowed, $3);
  END IF;
  RETURN pg_catalog.set_config($1, coalesce($2, login), $3);
END $$;

CREATE OR REPLACE PROCEDURE reprise.become(who text, locally boolean) LANGUAGE sql AS $$
  SELECT reprise.set_config('session_authorization', who, locally)
$$;

-- The database's default privileges may say otherwise.
GRANT EXECUTE ON ROUTINE reprise.refuse, reprise.refuse_outside, reprise.checked, reprise.set_config,
  reprise.become TO PUBLIC;
