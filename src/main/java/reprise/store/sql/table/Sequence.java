package reprise.store.sql.table;

import reprise.pgtypes.SqlError;
import reprise.store.kv.Counters;

/**
 * A sequence. The storage's counters never go back, so each creation or restart gets a new one.
 *
 * @param generation tells its counter from those of earlier sequences of the same name
 * @param owner the table whose serial column it feeds, or empty
 */
public record Sequence(String name, long generation, long start, long increment, String owner)
    implements Relation {
  public String counter() {
    return Counters.ofSequence(name, generation);
  }

  /** The value that its counter's {@code count} stands for. */
  public long valueAt(long count) {
    if (count - 1 > (Long.MAX_VALUE - start) / increment) {
      throw new SqlError("2200H", "nextval: reached maximum value of sequence \"" + name + "\"");
    }
    return start + (count - 1) * increment;
  }
}
