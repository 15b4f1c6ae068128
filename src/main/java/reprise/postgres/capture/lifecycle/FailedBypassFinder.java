package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.capture.chain.StoppedStreams;
import reprise.postgres.capture.production.LastWrite;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.order.bypass.XidSummary;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/**
 * Looks for writes past the gateways that left no rows: those that the WAL shows to be undone, and
 * those that a session still shows. It passes over all that a recorded request may explain.
 */
record FailedBypassFinder(XidSummary recordedXids, EndState ending, StoppedStreams streams) {
  /** How far a gateway's time for an error may be from the server's for its rollback. */
  private static final long SLACK_MICROS = 100_000;

  private static final String TABLES_OF_FILES =
      """
      SELECT CASE WHEN t.oid IS NULL THEN 'a table' ELSE format('%I.%I', nspname, t.relname) END
      FROM unnest(string_to_array(?, ',')::oid[]) AS file LEFT JOIN pg_class c ON c.relfilenode = file
        LEFT JOIN pg_class owner ON owner.reltoastrelid = c.oid
        LEFT JOIN pg_class t ON t.oid = coalesce(owner.oid, c.oid) LEFT JOIN pg_namespace n ON n.oid = t.relnamespace
      """;

  List<String> tables(WalCommits trail, Stop stop) {
    return Stream.concat(undone(trail, stop), shown()).distinct().sorted().toList();
  }

  private Stream<String> undone(WalCommits trail, Stop stop) {
    String files =
        trail
            .undone()
            .filter(writer -> recordedXids.isBypassRollback(recordedXids.widen(writer.xid())))
            .map(writer -> Integer.toUnsignedString(writer.file()))
            .distinct()
            .collect(Collectors.joining(","));
    return files.isEmpty()
            || streams
                .atTheEdges(recordedXids.last().clock() - SLACK_MICROS)
                .anyMatch(this::isAtEdge)
        ? Stream.empty()
        : stop.ask(it -> it.column(TABLES_OF_FILES, files)).stream();
  }

  /** Whether it is a failure in the window that the order may have left out. */
  private boolean isAtEdge(Exchange record) {
    if (!record.outcome.failed()) {
      return false;
    }
    long last = recordedXids.last().clock();
    return (record.session & Exchange.EARLY_SESSION) != 0
        ? record.end + SLACK_MICROS > recordedXids.first().clock()
        : record.start <= last && record.end + SLACK_MICROS > last;
  }

  private Stream<String> shown() {
    var writes = new ArrayList<>(Objects.requireNonNullElse(ending.lastWrites(), List.of()));
    if (!writes.isEmpty()) {
      streams
          .texts()
          .takeWhile(_ -> !writes.isEmpty())
          .map(text -> LastWrite.wordsOf(Tokens.of(text)))
          .forEach(words -> writes.removeIf(write -> write.mayBeIn(words)));
    }
    return writes.stream().flatMap(this::tablesOf);
  }

  /** None if it is temporary. The session's search path is not known. */
  private Stream<String> tablesOf(LastWrite write) {
    return ending.moment().catalog().relations().stream()
        .filter(it -> it.name().equals(write.table()))
        .map(it -> it.qualified())
        .filter(it -> write.schema().isEmpty() || Tokens.of(it).name(0).equals(write.schema()));
  }
}
