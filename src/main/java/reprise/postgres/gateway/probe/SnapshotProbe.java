package reprise.postgres.gateway.probe;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import reprise.postgres.gateway.statement.PlainQuery;

/**
 * The probes that read the snapshot, the clock and the transaction's ID. The server sets up each
 * call anew for every run, so a probe has only the further parts that its place needs. The rules of
 * {@link ProbeQuery} apply.
 */
public final class SnapshotProbe {
  /** {@code now()} and the isolation level. */
  public static final int TRANSACTION = 1;

  public static final int TIMEOUT = 2;

  /** Where the WAL ends. */
  public static final int LOG = 4;

  /** The settings under which a value's text is not exact. */
  public static final int STYLE = 8;

  /** Each table's schema follows the tables. To look into one that is closed would be an error. */
  static final int SCHEMAS = 16;

  static final int ALL = TRANSACTION | TIMEOUT | LOG | STYLE | SCHEMAS;

  private static final AtomicReferenceArray<ProbeStatement> MADE =
      new AtomicReferenceArray<>((ALL + 1) * (PlainQuery.MOST_TABLES + 1));

  private SnapshotProbe() {}

  /**
   * With tables, a last column says whether each name stands for one that runs no policy. No name
   * can make it fail.
   */
  static ProbeStatement of(int parts, int tables) {
    int number = parts + (ALL + 1) * tables;
    ProbeStatement made = MADE.get(number);
    if (made == null) {
      made = new ProbeStatement("reprise_s" + number, text(parts, tables));
      MADE.set(number, made);
    }
    return made;
  }

  private static String text(int parts, int tables) {
    var columns =
        new ArrayList<>(
            List.of(
                "pg_catalog.pg_current_snapshot()",
                "pg_catalog.clock_timestamp()",
                "pg_catalog.pg_current_xact_id_if_assigned()"));
    if ((parts & TRANSACTION) != 0) {
      columns.addAll(List.of("pg_catalog.now()", setting("transaction_isolation")));
    }
    if ((parts & TIMEOUT) != 0) {
      columns.add(setting("statement_timeout"));
    }
    if ((parts & LOG) != 0) {
      columns.add(
          """
          CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
            AND pg_catalog.current_setting('wal_level') = 'logical'
            THEN pg_catalog.pg_current_wal_insert_lsn() END
          """);
    }
    if ((parts & STYLE) != 0) {
      columns.addAll(List.of(setting("extra_float_digits"), setting("DateStyle")));
    }
    var checks = new ArrayList<String>();
    for (int table = 1; table <= tables; table++) {
      String check =
          """
          (pg_catalog.pg_relation_filenode(%1$s) IS NOT NULL
            OR pg_catalog.pg_partition_root(%1$s) IS NOT NULL)
          AND NOT pg_catalog.row_security_active(%1$s::pg_catalog.oid)
          """
              .formatted("pg_catalog.to_regclass($" + table + ")");
      String open =
          "pg_catalog.has_schema_privilege(pg_catalog.to_regnamespace($%s)::pg_catalog.oid, 'USAGE')"
              .formatted(tables + table);
      checks.add((parts & SCHEMAS) == 0 ? check : "CASE WHEN " + open + " THEN " + check + " END");
    }
    if (tables > 0) {
      columns.add(String.join(" AND ", checks));
    }
    return "SELECT " + String.join(", ", columns);
  }

  private static String setting(String name) {
    return "pg_catalog.current_setting('" + name + "')";
  }
}
