package reprise.postgres.gateway.probe;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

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

  static final int ALL = TRANSACTION | TIMEOUT | LOG | STYLE;

  private static final List<ProbeStatement> BY_PARTS =
      IntStream.rangeClosed(0, ALL)
          .mapToObj(parts -> new ProbeStatement(ProbeStatement.PREFIX + "s" + parts, text(parts)))
          .toList();

  /** The server runs a held cursor as it commits, behind the deferred triggers. */
  static final ProbeStatement AT_COMMIT =
      new ProbeStatement(
          ProbeStatement.PREFIX + "at_commit",
          "DECLARE %s NO SCROLL CURSOR WITH HOLD FOR %s".formatted(Probes.ANSWER, text(ALL)));

  private SnapshotProbe() {}

  static ProbeStatement of(int parts) {
    return BY_PARTS.get(parts);
  }

  private static String text(int parts) {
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
    return "SELECT " + String.join(", ", columns);
  }

  private static String setting(String name) {
    return "pg_catalog.current_setting('" + name + "')";
  }
}
