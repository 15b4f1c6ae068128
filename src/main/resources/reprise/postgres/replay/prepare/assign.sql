-- SET spells a list in its own way. Any user may set these two, so this grants no right.
-- A SET clause would undo a local search path, so every name is qualified.
CREATE OR REPLACE FUNCTION reprise.assign_list(is_path boolean, value text, locally boolean) RETURNS text
LANGUAGE sql SECURITY DEFINER AS $$
  SELECT pg_catalog.set_config(CASE WHEN $1 THEN 'search_path' ELSE 'temp_tablespaces' END, $2, $3)
$$;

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
  IF setting IN ('search_path', 'temp_tablespaces') THEN
    RETURN reprise.assign_list(setting = 'search_path', value, locally);
  ELSIF setting ~ '^[a-z]+_preload_libraries$' THEN
    SELECT string_agg(quote_literal(coalesce(replace(item[1], '""', '"'), lower(item[2] COLLATE "C"))), ', ') INTO items
    FROM regexp_matches(value, '"((?:[^"]|"")*)"|([^[:space:],"]+)', 'g') AS item;
  END IF;
  EXECUTE format('SET %s %s = %s', CASE WHEN locally THEN 'LOCAL' END,
    (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(setting, '.')) AS part),
    coalesce(items, quote_literal(value)));
  RETURN value;
END $$;

GRANT EXECUTE ON FUNCTION reprise.assign, reprise.assign_list TO PUBLIC;
