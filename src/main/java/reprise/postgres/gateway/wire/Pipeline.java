package reprise.postgres.gateway.wire;

import java.util.Set;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;

/**
 * Whether a statement of the client's has run in the server's transaction since the last Sync. Ask
 * once all is answered.
 *
 * <p>Commands such as VACUUM then fail. From PostgreSQL 18 on, an implicit block is open too, which
 * a Query of one statement or a fast-path call leaves open.
 */
public final class Pipeline {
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
  private boolean begun;

  public Pipeline(Pipe pipe) {
    this.pipe = pipe;
  }

  /** Looks at a reply before the pipe takes it. An empty statement counts for nothing. */
  public void observe(Frame reply) {
    char type = reply.type();
    if (type == 'Z') {
      begun = false;
    } else if ((type == 'C' || type == 's' || type == 'G') && !pipe.awaitsOwnReply()) {
      begun = type != 'C' || !ENDS.contains(Fields.string(reply.body()));
    }
  }

  public boolean hasBegun() {
    return begun;
  }
}
