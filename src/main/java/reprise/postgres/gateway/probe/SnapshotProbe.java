package reprise.postgres.gateway.probe;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** All that take no argument. */
  static final int ALL = TRANSACTION | TIMEOUT | LOG | STYLE;

  /** These two count the draws from the sequence that is their argument. See {@link Tally}. */
  public static final int AHEAD_OF_DRAWS = 16;

  public static final int BEHIND_DRAWS = 32;

  /**
   * What those found. They stand in for {@link ProbeQuery#BEFORE_DRAW} and {@link
   * ProbeQuery#AFTER_DRAW} where the session has a {@code currval}, so that asking cannot fail.
   *
   * @param reads the session's count of the sequence's block reads, or -1 if it keeps none
   * @param standing it changes if some read was no draw
   * @param last null unless the statement has read the sequence, and the user may
   */
  public record Tally(long reads, String standing, @Nullable Long last) {}

  /** How far a standby has replayed. Each probe there has this, and counts no draws. */
  static final int REPLAYED = 64;

  private static final List<ProbeStatement> BY_PARTS =
      IntStream.range(0, 2 * REPLAYED)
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
    if ((parts & REPLAYED) != 0) {
      columns.addAll(
          List.of(
              "CASE WHEN pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_last_wal_replay_lsn()"
                  + " END",
              "pg_catalog.pg_last_wal_receive_lsn()",
              "pg_catalog.pg_last_xact_replay_timestamp()"));
    }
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
    if ((parts & (AHEAD_OF_DRAWS | BEHIND_DRAWS)) != 0) {
      String reads = "pg_catalog.pg_stat_get_xact_blocks_fetched($1)::pg_catalog.text";
      boolean ahead = (parts & AHEAD_OF_DRAWS) != 0;
      columns.add(ahead ? "pg_catalog.set_config('reprise.reads0', " + reads + ", true)" : reads);
      columns.addAll(List.of(setting("track_counts"), ProbeQuery.standing("$1")));
      if (!ahead) {
        columns.add(
            """
            CASE WHEN %s <> pg_catalog.current_setting('reprise.reads0', true)
              AND pg_catalog.has_sequence_privilege($1, 'SELECT, USAGE')
              THEN pg_catalog.currval($1) END
            """
                .formatted(reads));
      }
    }
    return "SELECT " + String.join(", ", columns);
  }

  private static String setting(String name) {
    return "pg_catalog.current_setting('" + name + "')";
  }
}
