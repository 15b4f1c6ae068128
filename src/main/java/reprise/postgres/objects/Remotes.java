package reprise.postgres.objects;

import java.util.regex.Pattern;
import reprise.postgres.server.Database;

/** A database's ways to other servers. A replay that took them would write to production's data. */
public final class Remotes {
  /** The functions of the extensions dblink, http and pg_net. */
  private static final Pattern ROUTINES = Pattern.compile("(dblink|http)(_.*)?");

  private Remotes() {}

  static boolean isRoutine(String name) {
    return ROUTINES.matcher(name).matches();
  }

  /** Makes foreign tables and remote calls fail in a restored database. */
  public static void cut(Database database) {
    database
        .column(
            """
            SELECT format('ALTER FOREIGN DATA WRAPPER %I NO HANDLER', fdwname)
            FROM pg_foreign_data_wrapper WHERE fdwhandler <> 0
            UNION ALL
            SELECT format('CREATE OR REPLACE FUNCTION %s.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L',
                          pronamespace::regnamespace, proname, pg_get_function_arguments(p.oid),
                          pg_get_function_result(p.oid),
                          'BEGIN RAISE ''a replay reaches no other server''; END')
            FROM pg_proc p JOIN pg_language l ON l.oid = prolang
            WHERE lanname = 'c' AND proname ~ ? AND proname NOT LIKE '%validator'
            """,
            "^" + ROUTINES.pattern() + "$")
        .forEach(database::execute);
  }
}
