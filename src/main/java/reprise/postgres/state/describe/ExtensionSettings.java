package reprise.postgres.state.describe;

import java.util.List;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/**
 * Finds the settings of a database's extensions, which the server lists only once it loads them.
 */
final class ExtensionSettings {
  /**
   * Anyone may load a library by explaining a call of one of its functions, which does not run. A
   * library that was there already is known by its name.
   */
  private static final String LOAD =
      """
      DO $$
      DECLARE
        known text[] := ARRAY(SELECT name FROM pg_settings);
        libraries text[] := ARRAY(SELECT extname::text FROM pg_extension);
        library text;
        probe text;
      BEGIN
        FOR library, probe IN
          SELECT DISTINCT ON (probin) probin, format('EXPLAIN SELECT %I.%I(%s)', nspname, proname,
            (SELECT string_agg(format('(SELECT NULL::%s)', type::regtype), ', ' ORDER BY place)
              FROM unnest(proargtypes) WITH ORDINALITY AS arguments (type, place)))
          FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
            JOIN pg_depend ON classid = p.tableoid AND objid = p.oid AND deptype = 'e'
          WHERE probin <> '' AND prokind = 'f' AND provariadic = 0 AND pronargdefaults = 0
            AND (pronargs > 0 OR provolatile = 'v')
            AND has_function_privilege(p.oid, 'EXECUTE') AND has_schema_privilege(n.oid, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_type t WHERE t.oid = ANY (proargtypes::oid[] || prorettype)
              AND typtype <> 'b' AND typname NOT IN ('void', 'record'))
          ORDER BY probin, pronargs, p.oid
        LOOP
          libraries := libraries || substring(library, '(\\w+)[^/]*$');
          BEGIN
            EXECUTE probe;
          EXCEPTION WHEN OTHERS THEN
            -- It must be preloaded, and then its settings are listed.
          END;
        END LOOP;
        EXECUTE format('SET LOCAL reprise.found = %L', ARRAY(SELECT name FROM pg_settings
          WHERE context IN ('user', 'superuser') AND (name <> ALL (known) OR split_part(name, '.', 1) = ANY (libraries))));
      END $$
      """;

  /** Those that only decide what a server measures or logs. */
  private static final String OBSERVERS =
      "(pg_stat_\\w+|pg_qualstats|pg_wait_sampling|pg_store_plans|pgaudit)\\..*";

  private static final String HAS_PLPGSQL =
      "SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE')";

  private ExtensionSettings() {}

  /** It takes a session of its own, since a loaded library may print a value otherwise. */
  static List<String> namesAt(ServerUrl url) {
    try (var database = new Database(url)) {
      if (database.rows(HAS_PLPGSQL).isEmpty()) {
        return List.of();
      }
      database.execute("BEGIN READ ONLY; SET LOCAL search_path = pg_catalog, pg_temp");
      database.execute(LOAD);
      List<String> names =
          database.column("SELECT unnest(current_setting('reprise.found')::text[]) ORDER BY 1");
      database.execute("ROLLBACK");
      return names.stream().filter(it -> !it.matches(OBSERVERS)).toList();
    }
  }
}
