package reprise.postgres.gateway.record;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Failure;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.ReadHistory;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Verb;

/**
 * Lets the writes and unpinned reads of a client's pipeline follow its BEGIN and each other with no
 * round trip between them. Each leaves its transaction as the probes expect it, or fails, and then
 * the server skips the rest with their probes.
 */
public final class PipelinedStatements {
  /** The rest waits at the gateway, where a cancel is sure to reach it. */
  private static final int MAX_STATEMENTS = 64;

  private final SessionRecorder recorder;
  private int statements;

  PipelinedStatements(SessionRecorder recorder) {
    this.recorder = recorder;
  }

  /** Call it ahead of each Execute. */
  void executing() {
    statements = recorder.running == null ? 1 : statements + 1;
  }

  /** Whether a client's message may go although a statement's replies are due. */
  public boolean admits(Frame next) {
    ProbedExecution running = recorder.running;
    return running != null
        && !running.withholdsProbe()
        && statements < MAX_STATEMENTS
        && !recorder.begin.awaitsOtherReady()
        && !recorder.sessionLog.transaction.isAborted()
        && mayBeFollowed(running.shape)
        && mayFollow(next);
  }

  private boolean mayBeFollowed(StatementShapes.Shape shape) {
    return isWrite(shape)
        || (!recorder.probes.keepsCommand()
            && (isRead(shape) || shape.tokens().isAny(0, QuerySplitter.OPENS)));
  }

  private boolean mayFollow(Frame next) {
    StatementShapes.Shape shape = shapeOf(next);
    if (shape == null || isWrite(shape)) {
      return shape != null;
    }
    return isRead(shape)
        && !recorder.probes.keepsCommand()
        && (next.type() != 'B' || needsNoPin(Objects.requireNonNull(shape.reads()), next));
  }

  private boolean needsNoPin(ReadHistory history, Frame bind) {
    try {
      var parsed = (Frontend.Bind) Frontend.parse(bind);
      return !new PlainRead(recorder.recording, history, parsed.arguments(), parsed.resultFormats())
          .needsAPin();
    } catch (Failure malformed) {
      return false;
    }
  }

  /** That of the statement which an extended message is about, if it is still to run. */
  public StatementShapes.@Nullable Shape shapeOf(Frame message) {
    try {
      return shapeOf(message.type(), message.body());
    } catch (Failure malformed) {
      return null;
    }
  }

  private static boolean isRead(StatementShapes.Shape shape) {
    return shape.isPlainRead() && !shape.mayDeallocate();
  }

  private static boolean isWrite(StatementShapes.Shape shape) {
    return shape.tokens().isAny(0, Verb.CHANGES) && !shape.mayDeallocate();
  }

  private StatementShapes.@Nullable Shape shapeOf(char type, ByteReader in) {
    return switch (type) {
      case 'P' -> {
        Fields.string(in);
        yield recorder.recording.shapes.of(Sql.read(in).text());
      }
      case 'B' -> {
        Fields.string(in);
        ParsedStatement statement = recorder.statement(Fields.name(in));
        yield statement == null ? null : recorder.recording.shapes.of(statement);
      }
      case 'D' -> in.int8() == 'P' ? unrunPortal(in) : null;
      case 'E' -> unrunPortal(in);
      default -> null;
    };
  }

  private StatementShapes.@Nullable Shape unrunPortal(ByteReader name) {
    ProbedExecution portal = recorder.sessionLog.transaction.portal(Fields.name(name));
    return portal == null || portal.hasRun() ? null : portal.shape;
  }
}
