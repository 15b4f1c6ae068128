package reprise.postgres.proxy;

import java.util.Set;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.server.Pipe;

/**
 * Whose statements have run in the server's transaction since the last Sync. Ask once all is
 * answered.
 *
 * <p>From PostgreSQL 18 on, an Execute opens an implicit block, which a Query of one statement or a
 * fast-path call leaves open. So the gateway must end a block that only its probes have opened, and
 * must not end its client's.
 */
final class Pipeline {
  /** The tags behind which the server ends its transaction at once. */
  private static final Set<String> ENDS =
      Set.of(
          "COMMIT",
          "ROLLBACK",
          "PREPARE TRANSACTION",
          "COMMIT PREPARED",
          "ROLLBACK PREPARED",
          "DISCARD ALL",
          "ALTER SYSTEM",
          "CREATE DATABASE",
          "DROP DATABASE",
          "CREATE TABLESPACE",
          "DROP TABLESPACE");

  private final Pipe pipe;
  private boolean probed;
  private boolean executed;

  Pipeline(Pipe pipe) {
    this.pipe = pipe;
  }

  /** Whether a message of this type gets a ReadyForQuery with no Sync. */
  static boolean needsNoSync(char type) {
    return type == 'Q' || type == 'F';
  }

  /** Looks at a reply before the pipe takes it. An empty statement counts for nothing. */
  void observe(Frame reply, boolean tapped) {
    char type = reply.type();
    if (type == 'Z') {
      end();
    } else if (type == 'E') {
      probed = false;
    } else if ((tapped || probed) && (type == 'C' || type == 's' || type == 'G')) {
      if (pipe.awaitsOwnReply()) {
        probed = true;
      } else if (type == 'C' && ENDS.contains(Fields.string(reply.body()))) {
        end();
      } else {
        executed = true;
      }
    }
  }

  boolean isOfProbesAlone() {
    return probed && !executed;
  }

  /** An error leaves this as it is, for a {@link Rerun} to ask. */
  boolean isOfTheClient() {
    return executed;
  }

  private void end() {
    probed = false;
    executed = false;
  }
}
