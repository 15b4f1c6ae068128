package reprise.postgres.state.scan;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;

/**
 * A session that queries users' tables.
 *
 * @param check runs just before each query, and throws if that might run a user's code
 * @param owner runs the queries, or is null if they have the session's own rights
 * @param path the SQL for the schemas in which code with the session's own rights finds bare names
 */
public record ScanSession(Database database, Runnable check, @Nullable AsOwner owner, String path) {
  private static final String HAS_CODE_IN_STATISTICS =
      """
      SELECT WHERE EXISTS (
        SELECT FROM pg_statistic_ext s JOIN pg_depend ON classid = s.tableoid AND objid = s.oid,
          LATERAL (SELECT stxrelid UNION SELECT relid FROM pg_partition_ancestors(stxrelid)) AS tree (member)
        WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
          AND strpos(translate(? || ' ', ')', ' '), translate(member::regclass || ' ', ')', ' ')) > 0)
      """;

  /** For a database that nobody else is changing. */
  public static ScanSession of(Database database) {
    return new ScanSession(database, () -> {}, null, SearchPaths.EVERY_SCHEMA);
  }

  static String widening(String path) {
    return "SELECT set_config('search_path', coalesce(%s, ''), false)".formatted(path);
  }

  /**
   * Locks a table, and has the session load its indexes and partition keys under a path that finds
   * the bare names in their SQL functions. Any query of the table would fail on those otherwise.
   * The planner is kept from its checks, whose constant calls it would run.
   */
  public void open(String from) {
    String query = "SELECT FROM %s r LIMIT 0".formatted(from);
    check.run();
    database.execute(
        "SET constraint_exclusion = off; "
            + (owner == null
                ? "%s; %s; SET search_path = pg_catalog".formatted(widening(path), query)
                // This locks it and plans nothing.
                : "PREPARE opening AS %s; DEALLOCATE opening".formatted(query)));
  }

  /**
   * Runs work that plans one query of an open table. The server reads the SQL functions in
   * statistics anew for each plan, so their table needs that path again. The query must qualify
   * each function whose argument types it does not give exactly, since a user's overload could fit
   * better.
   *
   * @param query takes the same rows in a form that puts the usual path back before any is printed
   * @param work takes the text to send in the query's place, and reads its result
   */
  public <T> T plan(String from, UnaryOperator<String> query, Function<String, T> work) {
    boolean wide = !database.rows(HAS_CODE_IN_STATISTICS, from).isEmpty();
    return run(query.apply(wide ? narrowing(from) : from), wide, work);
  }

  /** The result of a query of sequences, which need no {@link #open}. */
  public List<List<String>> rows(String query) {
    return run(query, false, database::rows);
  }

  private static String narrowing(String from) {
    return "(SELECT * FROM %s r WHERE (SELECT pg_catalog.set_config('search_path', 'pg_catalog', false)) IS NOT NULL)"
        .formatted(from);
  }

  private <T> T run(String query, boolean wide, Function<String, T> work) {
    check.run();
    if (owner != null) {
      return owner.run(database, query, wide, work);
    }
    if (!wide) {
      return work.apply(query);
    }
    database.execute(widening(path));
    T result = work.apply(query);
    database.execute("SET search_path = pg_catalog");
    return result;
  }
}
