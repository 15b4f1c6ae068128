package reprise.postgres.ordering;

import java.util.List;
import java.util.function.LongUnaryOperator;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.Uncertainty.Range;

/**
 * Tells, once the order is complete, what a transaction that no gateway recorded can have reached.
 * The answer for an ID holds for all higher ones too.
 */
public final class BypassReach {
  private final Horizons horizons;
  private final Aftermath aftermath;
  private final LongUnaryOperator idOfPlace;

  BypassReach(Horizons horizons, Aftermath aftermath, LongUnaryOperator idOfPlace) {
    this.horizons = horizons;
    this.aftermath = aftermath;
    this.idOfPlace = idOfPlace;
  }

  public Uncertainty ofAnyChange(long xid, String detail) {
    return Uncertainty.since(
        firstAfter(xid), Cause.POSSIBLE_BYPASS, detail, Uncertainty.EVERY_TABLE);
  }

  /** For one that can have changed only the unlogged tables that the {@link Ordering} was given. */
  public Uncertainty ofUnloggedWrite(long xid, String detail) {
    long first = firstAfter(xid);
    List<Range> requests =
        aftermath.afterUnlogged.ranges().stream()
            .map(
                it ->
                    new Range(
                        Math.max(first, idOfPlace.applyAsLong(it.first())),
                        idOfPlace.applyAsLong(it.last())))
            .filter(it -> it.first() <= it.last())
            .toList();
    return new Uncertainty(Cause.UNLOGGED_WRITE, detail, requests, aftermath.tablesAfterUnlogged());
  }

  private long firstAfter(long xid) {
    return idOfPlace.applyAsLong(horizons.firstAfter(xid));
  }
}
