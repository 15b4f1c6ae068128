package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Selection.Choice;

/**
 * How advisory locks got their keys. The test database has another name, so a key that is made from
 * the name may equal another key in production and not in a replay.
 */
public final class AdvisoryKeys {
  public static final Touch ALL = Touch.wholeTable(Touch.Mode.AMEND, "#advisory locks");

  private static final int MAX_KEYS = 100;

  /** How many of a statement's calls take or free such locks. */
  public int calls;

  /** The arguments of those whose keys the client's arguments give. */
  public final List<List<Choice>> keys = new ArrayList<>(0);

  private boolean fromName;
  private boolean others;

  /** Whether a call's result tells if its key is held. */
  private boolean asks;

  public void note(String function, boolean isFromName) {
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

  /**
   * Writes of the locks that an execution takes or frees.
   *
   * @param integers gives null for values that are not known
   */
  public List<Touch> of(Function<Choice, long @Nullable []> integers) {
    var locks = new ArrayList<Touch>(1);
    for (List<Choice> key : keys) {
      var hashes = new long[1];
      for (Choice part : key) {
        long[] values = integers.apply(part);
        if (values == null || values.length == 0 || hashes.length * values.length > MAX_KEYS) {
          return List.of(ALL);
        }
        hashes =
            Arrays.stream(hashes)
                .flatMap(hash -> Arrays.stream(values).map(it -> Hashes.of(hash, it)))
                .toArray();
      }
      Arrays.stream(hashes).forEach(it -> locks.add(Touch.row(Touch.Mode.WRITE, ALL.table(), it)));
    }
    return calls > 0 && calls == keys.size() ? locks : List.of(ALL);
  }
}
