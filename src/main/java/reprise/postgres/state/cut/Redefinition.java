package reprise.postgres.state.cut;

import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * A transaction that changed the schema. Row changes cannot repeat it, so its own steps run on the
 * way to any later cut.
 *
 * @param xid its ID, or 0 if it committed no row changes
 * @param at its last statement, whose rows all its steps are given
 */
public record Redefinition(long session, long xid, long at, long commit, List<Long> steps) {
  Redefinition renumbered(LongUnaryOperator number) {
    return new Redefinition(
        session,
        xid,
        number.applyAsLong(at),
        number.applyAsLong(commit),
        steps.stream().map(number::applyAsLong).toList());
  }
}
