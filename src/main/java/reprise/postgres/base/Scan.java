package reprise.postgres.base;

import java.util.List;
import java.util.function.Function;
import reprise.postgres.server.Database;

/**
 * A session that queries users' tables.
 *
 * @param check runs just before each query, and throws if that might run a user's code
 */
public record Scan(Database database, Runnable check) {
  private static final String WIDEN =
      """
      SELECT set_config('search_path', %s, false) WHERE EXISTS (
        SELECT FROM pg_statistic_ext s JOIN pg_depend ON classid = s.tableoid AND objid = s.oid,
          LATERAL (SELECT stxrelid UNION SELECT relid FROM pg_partition_ancestors(stxrelid)) AS tree (member)
        WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
          AND strpos(translate(? || ' ', ')', ' '), translate(member::regclass || ' ', ')', ' ')) > 0)
      """
          .formatted(SearchPaths.EVERY_SCHEMA);

  /** For a database that nobody else is changing. */
  public static Scan of(Database database) {
    return new Scan(database, () -> {});
  }

  /**
   * Locks a table, and has the session load its indexes and partition keys under a path that finds
   * the bare names in their SQL functions. Any query of the table would fail on those otherwise.
   * The planner is kept from its checks, whose constant calls it would run.
   */
  public void open(String from) {
    check.run();
    database.execute(
        "SET constraint_exclusion = off; SELECT set_config('search_path', coalesce(%s, ''), false); SELECT FROM %s r LIMIT 0; SET search_path = pg_catalog"
            .formatted(SearchPaths.EVERY_SCHEMA, from));
  }

  /**
   * Runs work that plans one query of an open table. The server reads the SQL functions in
   * statistics anew for each plan, so their table needs that path again. The query must qualify
   * each function whose argument types it does not give exactly, since a user's overload could fit
   * better.
   *
   * @param work takes the same rows in a form that puts the usual path back before any is printed
   */
  public <T> T plan(String from, Function<String, T> work) {
    boolean widened = !database.rows(WIDEN, from).isEmpty();
    check.run();
    if (!widened) {
      return work.apply(from);
    }
    T result =
        work.apply(
            "(SELECT * FROM %s r WHERE (SELECT pg_catalog.set_config('search_path', 'pg_catalog', false)) IS NOT NULL)"
                .formatted(from));
    database.execute("SET search_path = pg_catalog");
    return result;
  }

  /** The result of a query of sequences, which need no {@link #open}. */
  public List<List<String>> rows(String query) {
    check.run();
    return database.rows(query);
  }
}
