package reprise.postgres.raw;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What gateways must know of the catalog so that their probes do no harm.
 *
 * @param stateful the names that may lead to a lasting change of a session's state
 * @param columns those of each table that has {@link Hints#keys}
 * @param drawOnInsert the tables that reach sequences only through the defaults of these columns
 * @param answering the tables and views whose rules may add a query's rows to a write
 * @param deallocatesUnnamed whether a statement may reach one of {@link Hints#deallocating} without
 *     naming it, as through a trigger
 * @param planned what {@link #PLANNED} gave, or 0 if not every user may ask that
 */
public record Hazards(
    Set<String> stateful,
    Map<String, Set<String>> columns,
    Map<String, List<Drawing>> drawOnInsert,
    Set<String> answering,
    boolean deallocatesUnnamed,
    long planned) {
  /** A column whose default may draw from a sequence. The first has position 1. */
  public record Drawing(String name, int position) {}

  /**
   * A checksum of what the planner reads with no lock: which tables have which heirs, and code. The
   * newest table stands for heirs that came and left since the last look.
   */
  public static final String PLANNED =
      """
      SELECT (1 + coalesce(pg_catalog.sum(xmin::text::bigint), 0))::bigint FROM (
        SELECT xmin FROM pg_catalog.pg_inherits
        UNION ALL (SELECT xmin FROM pg_catalog.pg_class
          WHERE relkind = 'r' AND relpersistence <> 't' ORDER BY oid DESC LIMIT 1)
        UNION ALL SELECT xmin FROM pg_catalog.pg_proc WHERE oid >= 16384) AS versions
      """;
}
