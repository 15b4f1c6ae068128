package reprise.postgres.gateway.statement;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.Stream;

/**
 * Tells in constant memory whether a text may change the schema or rights. It knows no quotes, so a
 * word in a string or a comment counts too.
 */
public final class Skim {
  private static final LongSet DEFINING = packed("create", "alter", "revoke", "deallocate");
  private static final LongSet ON_ROWS = packed("select", "insert", "update", "delete");

  /** The letters so far, at five bits each. */
  private long word;

  private boolean atStart = true;
  private boolean onRows;
  private int previous;
  private boolean mayDefine;

  /** Takes the next character or byte. A zero ends a text, and another may follow. */
  public void take(int next) {
    boolean letter = next == '_' || ((next | 32) >= 'a' && (next | 32) <= 'z');
    boolean escapedSpace = previous == '\\' && "nrtf".indexOf(next) >= 0;
    previous = next;
    if (letter && !escapedSpace) {
      word = append(word, next);
      return;
    }
    mayDefine |= !onRows && DEFINING.contains(word);
    onRows = next != 0 && next != ';' && (onRows || (atStart && ON_ROWS.contains(word)));
    atStart = next == 0;
    word = 0;
  }

  public boolean mayDefine() {
    return mayDefine;
  }

  private static long append(long word, long letter) {
    return word >>> 55 == 0 ? word << 5 | (letter & 31) : word;
  }

  private static LongSet packed(String... words) {
    return LongOpenHashSet.toSet(
        Stream.of(words).mapToLong(it -> it.chars().asLongStream().reduce(0, Skim::append)));
  }
}
