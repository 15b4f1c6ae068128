package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;

/**
 * Runs a command such as VACUUM in a new transaction, if it must be its pipeline's first and only
 * the probes of a Bind have begun that pipeline. The portals that this drops are made again.
 */
final class Rerun {
  private static final String NOT_ALONE = "25001";
  private static final String STATEMENT = "reprise_again";

  private final Tap tap;
  private final @Nullable Prepared prepared;
  private final Frontend.Bind bind;

  /** {@code prepared} is null for a statement from PREPARE. */
  Rerun(Tap tap, @Nullable Prepared prepared, Frontend.Bind bind) {
    this.tap = tap;
    this.prepared = prepared;
    this.bind = bind;
  }

  /** Takes the error of an Execute. Returns whether the command runs again in its place. */
  boolean takes(Piece execute, Frame error) {
    // Such a command's own commit would have dropped the other portals.
    return ((Backend.Report) Backend.parse(error)).sqlState().equals(NOT_ALONE)
        && restarts(execute, List.of(this));
  }

  /**
   * Takes an Execute whose refusal would come after its effects, or put its text in the server's
   * log. Returns whether it goes later instead.
   */
  boolean precludes(Piece execute) {
    if (followsProbesAlone() && !tap.pipe.isAnswered()) {
      // A reply may yet show a write that the Sync would commit, or an error that it would clear.
      tap.postpone(execute.copy());
      return true;
    }
    return restarts(execute.copy(), tap.diary.transaction.bound());
  }

  private boolean followsProbesAlone() {
    return !tap.diary.inBlock
        && !tap.diary.transaction.needsFirstProbe()
        && !tap.probes.pipeline.isOfTheClient();
  }

  private boolean restarts(Piece execute, List<Rerun> portals) {
    if (!followsProbesAlone()) {
      return false;
    }
    var pieces = new ArrayList<Piece>();
    if (!tap.pipe.awaitsReady()) {
      pieces.add(Tap.OWN_SYNC);
    }
    for (Rerun portal : portals) {
      portal.bindAgain().forEach(it -> pieces.add(new Piece(it, Piece.Audience.PROXY_UNPROBED)));
    }
    pieces.add(execute);
    tap.repeat(pieces);
    return true;
  }

  /** The client may have closed or replaced the statement since. */
  private List<Frame> bindAgain() {
    if (prepared == null || tap.memory.keeps(bind.statement(), prepared)) {
      return List.of(Piece.frameOf(bind));
    }
    Frame close = Piece.frameOf(new Frontend.Close(false, STATEMENT));
    return List.of(
        close,
        prepared.sql.parse(STATEMENT, prepared.parameterTypes),
        Piece.frameOf(
            new Frontend.Bind(
                bind.portal(),
                STATEMENT,
                bind.parameterFormats(),
                bind.arguments(),
                bind.resultFormats())),
        close);
  }
}
