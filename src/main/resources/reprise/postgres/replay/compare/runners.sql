-- Gives a routine to a role, and lets no other user call it.
CREATE OR REPLACE PROCEDURE reprise.hand_over(routine regproc, owner regrole) LANGUAGE plpgsql AS $$
DECLARE
  who oid;
BEGIN
  FOR who IN SELECT 0 UNION SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = routine AND grantee <> proowner LOOP
    EXECUTE format('REVOKE ALL ON ROUTINE %s FROM %s', routine, coalesce(nullif(who, 0)::regrole::text, 'PUBLIC'));
  END LOOP;
  EXECUTE format('GRANT CREATE ON SCHEMA reprise TO %2$s; ALTER ROUTINE %1$s OWNER TO %2$s;'
    ' REVOKE CREATE ON SCHEMA reprise FROM %2$s', routine, owner);
END $$;

-- The procedures through which reprise.as_owner runs commands: one with its caller's rights, and one for
-- each owner of tables. No other user may call them. Only they have the users' schemas on their path.
DO $body$
DECLARE
  create_as text := $$CREATE PROCEDURE reprise.%I(command text) LANGUAGE plpgsql SECURITY %s
    SET search_path = %s AS 'BEGIN EXECUTE command; END'$$;
  path text := concat_ws(', ', 'pg_catalog', {schemas}, 'pg_temp');
  runner text;
  owner regrole;
BEGIN
  FOR runner IN SELECT proname FROM pg_proc WHERE pronamespace = 'reprise'::regnamespace AND proname ~ '^run(_as_|$)' LOOP
    EXECUTE format('DROP PROCEDURE reprise.%I', runner);
  END LOOP;
  EXECUTE format(create_as, 'run', 'INVOKER', path);
  FOR owner IN SELECT relowner FROM pg_class UNION SELECT nspowner FROM pg_namespace
    UNION SELECT datdba FROM pg_database WHERE datname = current_database()
  LOOP
    CONTINUE WHEN pg_has_role(owner, current_user, 'MEMBER') OR owner::text ^@ 'pg_';
    runner := 'run_as_' || owner::oid::text;
    BEGIN
      EXECUTE format(create_as, runner, 'DEFINER', path);
      CALL reprise.hand_over(('reprise.' || runner)::regproc, owner);
    EXCEPTION WHEN insufficient_privilege THEN
      -- The test URL's user lacks that role.
    END;
  END LOOP;
END $body$;
