package reprise.postgres.order.bypass;

import java.util.List;
import java.util.function.LongUnaryOperator;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.Uncertainty.Range;
import reprise.postgres.order.doubt.CauseTaints;

/**
 * Tells, once the order is complete, what a transaction that no gateway recorded can have reached.
 * The answer for an ID holds for all higher ones too.
 *
 * @param afterUnlogged the requests that depend on unlogged tables
 * @param tablesAfterUnlogged the tables that do
 */
public record BypassReach(
    VisibilityHorizons.Firsts firsts, List<Range> afterUnlogged, List<String> tablesAfterUnlogged) {
  public static BypassReach of(
      VisibilityHorizons horizons, CauseTaints causeTaints, LongUnaryOperator idOfPlace) {
    return new BypassReach(
        horizons.firsts(idOfPlace),
        causeTaints.placesAfterUnlogged().stream()
            .map(
                it ->
                    new Range(idOfPlace.applyAsLong(it.first()), idOfPlace.applyAsLong(it.last())))
            .toList(),
        causeTaints.tablesAfterUnlogged());
  }

  public Uncertainty ofAnyChange(long xid, String detail) {
    return Uncertainty.since(
        firsts.after(xid), Cause.POSSIBLE_BYPASS, detail, Uncertainty.EVERY_TABLE);
  }

  /** For one that can have changed only the unlogged tables that the ordering pass was given. */
  public Uncertainty ofUnloggedWrite(long xid, String detail) {
    long first = firsts.after(xid);
    List<Range> requests =
        afterUnlogged.stream()
            .map(it -> new Range(Math.max(first, it.first()), it.last()))
            .filter(it -> it.first() <= it.last())
            .toList();
    return new Uncertainty(Cause.UNLOGGED_WRITE, detail, requests, tablesAfterUnlogged);
  }
}
