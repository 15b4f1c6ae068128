package reprise.postgres.objects;

import reprise.postgres.server.Database;
import reprise.postgres.text.Outside;

/** A database's ways to other servers. A replay that took them would write to production's data. */
public final class Remotes {
  static final String CUT_OFF = "a replay reaches no other server";

  private Remotes() {}

  /**
   * Makes foreign tables, remote calls, and code in untrusted languages or unknown extensions fail
   * in a restored database, and keeps the routines' definitions for the user. An immutable function
   * stays: it promises to have no effect, and indexes may need it. A CHECK lets the restore's own
   * rows pass.
   */
  public static void cut(Database database, Catalog production) {
    database.muteEventTriggers();
    database.execute(
        "CREATE SCHEMA reprise; CREATE TABLE reprise.cut_off (routine text, definition text)");
    database
        .column(
            """
            WITH cut AS (
              INSERT INTO reprise.cut_off SELECT p.oid::regprocedure, pg_get_functiondef(p.oid)
              FROM pg_proc p JOIN pg_language l ON l.oid = prolang
              WHERE lanname = 'c' AND proname ~ ? AND proname NOT LIKE '%validator'
                OR lanname = 'c' AND provolatile = 'v' AND p.oid >= 16384 AND proname = ANY (?)
                  AND NOT ('{internal, cstring, "\\"any\\""}'::regtype[]::oid[] && (proargtypes::oid[] || prorettype))
                OR lanname <> ALL (string_to_array(?, ' ')) AND provolatile <> 'i'
              RETURNING routine)
            SELECT format('ALTER FOREIGN DATA WRAPPER %I NO HANDLER', fdwname)
            FROM pg_foreign_data_wrapper WHERE fdwhandler <> 0
            UNION ALL
            SELECT format('CREATE OR REPLACE %s %s.%I(%s) %s LANGUAGE plpgsql AS %L',
                          CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END,
                          pronamespace::regnamespace, proname, pg_get_function_arguments(p.oid),
                          'RETURNS ' || pg_get_function_result(p.oid),
                          format('BEGIN %s RAISE ''%s, so %% is cut off'', %L; END',
                            CASE WHEN pg_get_function_result(p.oid) = 'boolean' AND proargmodes IS NULL THEN
                              'IF current_setting(''reprise.run'', true) IS NULL THEN RETURN NULL; END IF;'
                            END, ?::text, proname))
            FROM cut JOIN pg_proc p ON p.oid = routine::regprocedure
            """,
            "^(" + Outside.REMOTE_ROUTINES.pattern() + ")$",
            production.unknownCompiledCode().toArray(String[]::new),
            String.join(" ", Outside.SAFE_LANGUAGES),
            CUT_OFF)
        .forEach(database::execute);
  }
}
