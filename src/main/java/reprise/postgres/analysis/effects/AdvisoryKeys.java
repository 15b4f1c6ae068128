package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Expr;

/**
 * How advisory locks got their keys. The test database has another name, so a key that is made from
 * the name may equal another key in production and not in a replay.
 */
public final class AdvisoryKeys {
  public static final Touch ALL = Touch.wholeTable(Touch.Mode.AMEND, "#advisory locks");

  /** How many of a statement's calls take or free such locks. */
  public int calls;

  /** The arguments of those that have any. */
  private final List<List<RowReach.Value>> keys = new ArrayList<>(0);

  private boolean fromName;
  private boolean others;

  /** Whether a call's result tells if its key is held. */
  private boolean asks;

  public void add(Expr.Call call, boolean nested, Effects effects, boolean isFromName) {
    String function = call.name();
    keys.add(call.arguments().stream().map(it -> value(it, nested, effects)).toList());
    fromName |= isFromName;
    others |= !isFromName;
    asks |= function.startsWith("pg_try") || function.contains("unlock");
  }

  /**
   * Adds the next statement's keys, and tells if its outcome may depend on the name. A lock that
   * only waits shows nothing, since the graph keeps the order that it kept.
   */
  public boolean follow(Effects effects, boolean failed) {
    AdvisoryKeys next = effects.advisory.keys;
    fromName |= next.fromName;
    others |= next.others;
    return fromName && others && (next.asks || (failed && effects.takesAdvisoryLocks()));
  }

  void include(AdvisoryKeys other) {
    calls += other.calls;
    keys.addAll(other.keys);
    fromName |= other.fromName;
    others |= other.others;
    asks |= other.asks;
  }

  /** Writes of the locks that an execution takes or frees. */
  public List<Touch> of(Exchange call) {
    var locks = new ArrayList<Touch>(1);
    for (List<RowReach.Value> key : keys) {
      long hash = 0;
      for (RowReach.Value part : key) {
        long number = ValueNumbers.of(part, KeyValues.Family.INTEGER, call);
        if (number == ValueNumbers.UNKNOWN) {
          return List.of(ALL);
        }
        hash = Hashes.of(hash, number);
      }
      locks.add(Touch.row(Touch.Mode.WRITE, ALL.table(), hash));
    }
    return calls > 0 && calls == keys.size() ? locks : List.of(ALL);
  }

  private static RowReach.Value value(Expr argument, boolean nested, Effects effects) {
    return switch (argument) {
      case Expr.Cast cast
          when cast.isPlain() && KeyValues.Family.INTEGER.casts().contains(cast.type()) ->
          value(cast.operand(), nested, effects);
      case Expr.Parameter(int number) when !nested -> effects.parameter(number);
      case Expr.Constant(String text) -> new RowReach.Literal(text);
      default -> RowReach.Value.UNKNOWN;
    };
  }
}
