package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    int alike =
        List.of(state.user(), unlabelled(state.startup()), unlabelled(state.settings())).hashCode();
    for (ParsedStatement statement : statements) {
      if (recording.earlierStatements.add(Hashes.of(hashOf(statement), alike))) {
        record(statement, read.extentOf(statement));
      }
    }
  }

  private static Map<String, String> unlabelled(Map<String, String> settings) {
    var others = new HashMap<>(settings);
    others.remove("application_name");
    return others;
  }

  /** Call it when no transaction is open. */
  void flush() {
    for (ParsedStatement statement : pending) {
      if (!statement.recorded && isNew(statement)) {
        record(statement, Extent.of(recording.shapes.of(statement)));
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

  private void record(ParsedStatement statement, Extent extent) {
    if (extent == Extent.NOTHING) {
      return;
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
    sessionLog.append(record);
  }
}
