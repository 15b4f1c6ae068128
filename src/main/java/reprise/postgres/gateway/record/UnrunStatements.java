package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.postgres.gateway.record.EarlierStatements.Extent;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.result.ResultColumns;

/**
 * Records the statements that a client has prepared and not run by the end of their transaction,
 * each once for its session. Between transactions, such a record disturbs no other.
 */
final class UnrunStatements {
  private static final int MOST = 4096;

  private final Recording recording;
  private final SessionLog sessionLog;
  private final List<ParsedStatement> pending = new ArrayList<>();
  private final LongOpenHashSet recorded = new LongOpenHashSet(0);

  UnrunStatements(Recording recording, SessionLog sessionLog) {
    this.recording = recording;
    this.sessionLog = sessionLog;
  }

  /** Takes a statement that the server has parsed or described. */
  void add(ParsedStatement statement) {
    if (!pending.isEmpty() && (pending.getLast().recorded || pending.getLast() == statement)) {
      pending.removeLast();
    }
    if (pending.size() < MOST) {
      pending.add(statement);
    }
  }

  /**
   * Records those from before the capture. A pool's sessions mostly have the same ones, so one
   * session speaks for all that are in its state.
   */
  void addEarlier(List<ParsedStatement> statements, SessionState state, EarlierStatements read) {
    int alike = hashOf(state.user(), state.startup(), state.settings());
    for (ParsedStatement statement : statements) {
      if (recording.earlierStatements.add(Hashes.of(hashOf(statement), alike))) {
        recordOf(statement, read.extentOf(statement)).ifPresent(sessionLog::append);
      }
    }
  }

  /** Whether {@link #addEarlier} would record any, for a session whose state has that hash. */
  static boolean hasNew(Recording recording, List<ParsedStatement> statements, int alike) {
    return statements.stream()
        .anyMatch(it -> !recording.earlierStatements.contains(Hashes.of(hashOf(it), alike)));
  }

  static int hashOf(String user, Map<String, String> startup, Map<String, String> settings) {
    return List.of(user, unlabelled(startup), unlabelled(settings)).hashCode();
  }

  private static Map<String, String> unlabelled(Map<String, String> settings) {
    var others = new HashMap<>(settings);
    others.remove("application_name");
    return others;
  }

  /** Call it when no transaction is open. */
  void flush() {
    drain(sessionLog::append);
  }

  /** Call it as the session's records end. Any open transaction began no earlier than that. */
  void leave(long since) {
    drain(
        record -> {
          record.start = Math.min(record.start, since);
          record.end = record.start;
          record.set(Exchange.Flag.LEFT_OPEN, true);
          sessionLog.append(record);
        });
  }

  private void drain(Consumer<Exchange> out) {
    for (ParsedStatement statement : pending) {
      if (!statement.recorded && isNew(statement)) {
        recordOf(statement, Extent.of(recording.shapes.of(statement))).ifPresent(out);
      }
    }
    pending.clear();
  }

  private boolean isNew(ParsedStatement statement) {
    if (recorded.size() == MOST) {
      recorded.clear();
    }
    return recorded.add(hashOf(statement));
  }

  private static long hashOf(ParsedStatement statement) {
    int described = List.of(statement.parameterTypes, statement.describedParameters).hashCode();
    long text = Hashes.of(statement.textHash(), statement.describedColumns.size());
    return Hashes.of(text, described);
  }

  private Optional<Exchange> recordOf(ParsedStatement statement, Extent extent) {
    if (extent == Extent.NOTHING) {
      return Optional.empty();
    }
    List<Backend.Column> columns =
        extent == Extent.TEXT_AND_COLUMNS ? statement.describedColumns : List.of();
    Exchange record = sessionLog.newExchange(Exchange.Type.PREPARED);
    record.end = record.start;
    record.statement =
        new Statement(
            statement.sql.text(),
            false,
            statement.parameterTypes,
            List.of(),
            List.of(),
            columns.stream().map(Backend.Column::type).toList());
    record.set(Exchange.Flag.FOREIGN_TEXT, statement.sql.foreign());
    record.set(Exchange.Flag.DESCRIBED, !columns.isEmpty());
    record.columnNames = ResultColumns.hashOfNames(columns);
    record.modifiers = ResultColumns.modifiers(columns);
    record.describedParameters = statement.describedParameters;
    record.keptParameters = statement.describedParameters;
    return Optional.of(record);
  }
}
