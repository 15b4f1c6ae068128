-- Notes the routines to cut off, and gives each one's replacement, name and volatility.
WITH given (remote, unknown, safe, trusted, building, reason, among) AS (
  SELECT {remote}, {unknown}, {safe}, {trusted}, {building}, {reason}, {among}::oid[]
), cut AS (
  INSERT INTO reprise.cut_off SELECT p.oid::regprocedure, pg_get_functiondef(p.oid)
  FROM given, pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE (among IS NULL OR p.oid = ANY (among)) AND (lanname = 'c' AND proname ~ remote AND proname NOT LIKE '%validator'
    OR (lanname <> ALL (safe)
        OR lanname = 'c' AND p.oid >= 16384 AND prokind <> 'w' AND proname = ANY (unknown)
          AND NOT ('{internal, cstring, "\"any\""}'::regtype[]::oid[] && (proargtypes::oid[] || prorettype)))
      AND NOT trusted && (ARRAY[proname, lanname] || ARRAY(
        SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'))::text[])
  ON CONFLICT (routine) DO UPDATE SET definition = excluded.definition
  RETURNING routine
)
SELECT format('CREATE OR REPLACE %s %s.%I(%s) %s %s LANGUAGE plpgsql AS %L',
    CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
    pronamespace::regnamespace, proname, pg_get_function_arguments(p.oid),
    'RETURNS ' || pg_get_function_result(p.oid),
    CASE provolatile WHEN 'i' THEN 'IMMUTABLE' WHEN 's' THEN 'STABLE' END,
    format('BEGIN %s RAISE ''%s, so %% is cut off'', %L; END',
      CASE WHEN provolatile = 'i' THEN format('IF current_setting(%L, true) = ''on'' THEN RETURN %s; END IF;',
        building, CASE WHEN NOT proretset AND prorettype <> 'void'::regtype
          AND NOT coalesce(proargmodes && '{o,b}', false) THEN 'NULL' END) END,
      reason, proname)),
  proname, provolatile
FROM given, cut JOIN pg_proc p ON p.oid = routine::regprocedure
