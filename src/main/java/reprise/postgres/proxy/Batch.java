package reprise.postgres.proxy;

import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Failure;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Verb;

/**
 * Lets the writes of a client's pipeline follow each other with no round trip between them. Such a
 * write leaves its transaction as the probes expect it, or fails, and then the server skips the
 * rest with their probes.
 */
final class Batch {
  /** The rest waits at the gateway, where a cancel is sure to reach it. */
  private static final int MAX_STATEMENTS = 64;

  private final Tap tap;
  private int statements;

  Batch(Tap tap) {
    this.tap = tap;
  }

  /** Call it ahead of each Execute. */
  void executing() {
    statements = tap.running == null ? 1 : statements + 1;
  }

  /** Whether a client's message may go although a statement's replies are due. */
  boolean admits(Frame next) {
    Execution running = tap.running;
    return running != null
        && statements < MAX_STATEMENTS
        && !tap.pipe.awaitsReady()
        && !tap.diary.transaction.isAborted()
        && isWrite(running.shape)
        && isWrite(shapeOf(next));
  }

  /** That of the statement which an extended message is about, if it is still to run. */
  Shapes.@Nullable Shape shapeOf(Frame message) {
    try {
      return shapeOf(message.type(), message.body());
    } catch (Failure malformed) {
      return null;
    }
  }

  private static boolean isWrite(Shapes.@Nullable Shape shape) {
    return shape != null && shape.tokens().isAny(0, Verb.CHANGES) && !shape.mayDeallocate();
  }

  private Shapes.@Nullable Shape shapeOf(char type, ByteReader in) {
    return switch (type) {
      case 'P' -> {
        Fields.string(in);
        yield tap.recording.shapes.of(Sql.read(in).text());
      }
      case 'B' -> {
        Fields.string(in);
        Prepared statement = tap.statement(Fields.string(in));
        yield statement == null ? null : tap.recording.shapes.of(statement);
      }
      case 'D' -> in.int8() == 'P' ? unrunPortal(in) : null;
      case 'E' -> unrunPortal(in);
      default -> null;
    };
  }

  private Shapes.@Nullable Shape unrunPortal(ByteReader name) {
    Execution portal = tap.diary.transaction.portal(Fields.string(name));
    return portal == null || portal.hasRun() ? null : portal.shape;
  }
}
