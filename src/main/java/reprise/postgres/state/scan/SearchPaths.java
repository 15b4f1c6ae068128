package reprise.postgres.state.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;

/**
 * Lends functions a search path while a restore runs them. A dump's own path is empty, and from
 * version 17 on so is that of any index build or refresh, so bare names in their code would fail.
 */
public final class SearchPaths {
  /** A path of the database's own schemas, as far as a path can sensibly go. */
  public static final String EVERY_SCHEMA =
      """
      (SELECT string_agg(quote_ident(nspname), ', ') FROM (SELECT nspname FROM pg_namespace
        WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'reprise')
        ORDER BY oid LIMIT 100) AS schemas)
      """;

  /**
   * After the usual path comes a function's own schema, and then any that a client may have set.
   */
  private static final String UNSET =
      """
      SELECT p.oid::regprocedure, concat_ws(', ', nullif(?, ''), pronamespace::regnamespace, %s)
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND prokind = 'f' AND lanname NOT IN ('c', 'internal') AND prosrc <> ''
        AND pg_has_role(proowner, 'USAGE')
        AND NOT EXISTS (SELECT FROM unnest(proconfig) AS setting WHERE setting ^@ 'search_path=')
      """
          .formatted(EVERY_SCHEMA);

  private final Database database;
  private final String usual;
  private final List<String> lent = new ArrayList<>();

  public SearchPaths(Database database, Map<String, String> serverSettings, Catalog production) {
    this.database = database;
    usual =
        production.settings().stream()
            .filter(it -> it.role().isEmpty() && it.name().equals("search_path"))
            .map(Catalog.Setting::value)
            .reduce((_, later) -> later)
            .orElse(serverSettings.getOrDefault("search_path", "public"));
  }

  /** A SQL function that is not marked immutable can be in an index only while it is inlined. */
  public void lendForIndexes() {
    lend(UNSET + " AND (lanname <> 'sql' OR provolatile = 'i')");
  }

  public void lendToAll() {
    lend(UNSET);
  }

  public void takeBack() {
    database.execute(alter(lent, "RESET search_path"));
  }

  private void lend(String query) {
    database.rows(query, usual).stream()
        .collect(
            Collectors.groupingBy(
                List::getLast, Collectors.mapping(List::getFirst, Collectors.toList())))
        .forEach(
            (path, functions) -> {
              database.execute(
                  "BEGIN; SELECT set_config('search_path', %s, true); %s; COMMIT"
                      .formatted(
                          Database.literal(path),
                          alter(functions, "SET search_path FROM CURRENT")));
              lent.addAll(functions);
            });
  }

  public static String alter(List<String> functions, String action) {
    return functions.stream()
        .map(function -> "ALTER FUNCTION " + function + " " + action)
        .collect(Collectors.joining("; "));
  }

  /** Lets the session find the bare names in the database's code. */
  public static void widen(Database session) {
    session.execute(
        "SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', %s, 'pg_temp'), false)"
            .formatted(EVERY_SCHEMA));
  }
}
