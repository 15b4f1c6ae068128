package reprise.postgres.proxy;

import java.util.List;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;

/**
 * Runs a command such as VACUUM again, if the server refused it only because the probes of a Bind
 * that was never executed had begun a pipeline. The refusal drops that Bind's portal, as the
 * command's own commit would have.
 */
final class Rerun {
  private static final String NOT_ALONE = "25001";

  private final Tap tap;
  private final Prepared prepared;
  private final String statement;
  private final Piece bind;

  Rerun(Tap tap, Prepared prepared, Frontend.Bind bind) {
    this.tap = tap;
    this.prepared = prepared;
    statement = bind.statement();
    this.bind = new Piece(bind, Piece.Audience.PROXY_MUTED);
  }

  /** Takes the error of an Execute. Returns whether the command runs again in its place. */
  boolean takes(Piece execute, Frame error) {
    return ((Backend.Report) Backend.parse(error)).sqlState().equals(NOT_ALONE)
        && restarts(execute);
  }

  /**
   * Takes an Execute whose refusal would come after its effects, or put its text in the server's
   * log. Returns whether it runs afresh instead.
   */
  boolean precludes(Piece execute) {
    return restarts(execute.copy());
  }

  private boolean restarts(Piece execute) {
    if (!tap.diary.hasOnlyProbed() || tap.statement(statement) != prepared) {
      return false;
    }
    tap.repeat(
        tap.pipe.awaitsReady() ? List.of(bind, execute) : List.of(Tap.OWN_SYNC, bind, execute));
    return true;
  }
}
