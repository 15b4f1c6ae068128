-- The replay's own set_config, where not every user may call the server's. It runs SET, with its caller's rights.
CREATE OR REPLACE FUNCTION reprise.assign(setting text, value text, locally boolean) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  items text;
BEGIN
  -- The server would check this against the test URL's user.
  IF lower(setting COLLATE "C") = 'session_authorization' AND value <> session_user
      AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
    RAISE insufficient_privilege;
  END IF;
  IF setting ~ '^(search_path|temp_tablespaces|[a-z]+_preload_libraries)$' THEN
    SELECT string_agg(quote_literal(coalesce(replace(item[1], '""', '"'), lower(item[2] COLLATE "C"))), ', ') INTO items
    FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^[:space:],"]+)', 'g') AS item;
  END IF;
  EXECUTE format('SET %s %s = %s', CASE WHEN locally THEN 'LOCAL' END,
    (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(setting, '.')) AS part),
    coalesce(items, quote_literal(value)));
  RETURN value;
END $$;

GRANT EXECUTE ON FUNCTION reprise.assign TO PUBLIC;
