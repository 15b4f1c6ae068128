package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.result.ResultColumns;
import reprise.postgres.sql.text.Verb;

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
  void addEarlier(List<ParsedStatement> statements, SessionState state) {
    int alike = List.of(state.user(), state.startup(), state.settings()).hashCode();
    for (ParsedStatement statement : statements) {
      if (recording.earlierStatements.add(Hashes.of(hashOf(statement), alike))) {
        record(statement);
      }
    }
  }

  /** Call it when no transaction is open. */
  void flush() {
    for (ParsedStatement statement : pending) {
      if (!statement.recorded && isNew(statement)) {
        record(statement);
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
    long text = Hashes.of(Hashes.of(statement.sql.text()), statement.describedColumns.size());
    return Hashes.of(text, described);
  }

  private void record(ParsedStatement statement) {
    StatementShapes.Shape shape = recording.shapes.of(statement);
    if (shape.secret() || shape.verb() == Verb.UNREPLAYED || !shape.executes().isEmpty()) {
      // Its text may hold a password.
      return;
    }
    // The columns of a FETCH are those of a cursor that may be gone.
    List<Backend.Column> columns = shape.mayBeAnalysed() ? statement.describedColumns : List.of();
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
