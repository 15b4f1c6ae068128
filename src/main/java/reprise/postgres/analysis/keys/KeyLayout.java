package reprise.postgres.analysis.keys;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues.Family;

/**
 * Places a key's values on a line. Each column that can be compared here gets an equal share of the
 * 64 bits, the first column the highest. So rows that agree in their first columns lie together,
 * and in the order of the next. Unequal keys may collide, which only adds an edge.
 */
public final class KeyLayout {
  private final List<Catalog.Column> columns;

  /** For each column, null if it counts as always equal. */
  private final Family[] families;

  private final int fields;
  private final int bits;

  public KeyLayout(List<Catalog.Column> columns) {
    this.columns = columns;
    families = columns.stream().map(it -> Family.of(it).orElse(null)).toArray(Family[]::new);
    fields = (int) columns.stream().filter(KeyValues::canPlace).count();
    bits = Long.SIZE / Math.max(1, fields);
  }

  public List<Catalog.Column> columns() {
    return columns;
  }

  /**
   * A read of the rows whose first columns have given values, as far as those are known.
   *
   * @param values gives the number of the column with that index
   */
  public Touch prefix(String line, BiFunction<Family, Integer, OptionalLong> values) {
    return range(line, values, values);
  }

  /** The same for the {@link ValueNumbers} of some first columns. */
  public Touch prefix(String line, long[] values) {
    return prefix(
        line, (_, i) -> i < values.length ? ValueNumbers.known(values[i]) : OptionalLong.empty());
  }

  /** The same, where the column after those lies between two numbers. */
  public Touch range(String line, long[] values, long low, long high) {
    return range(line, followedBy(values, low), followedBy(values, high));
  }

  private static BiFunction<Family, Integer, OptionalLong> followedBy(long[] values, long next) {
    return (_, i) ->
        i > values.length
            ? OptionalLong.empty()
            : OptionalLong.of(i < values.length ? values[i] : next);
  }

  /** The same for bounds, which hold up to the first column in which they differ. */
  public Touch range(
      String line,
      BiFunction<Family, Integer, OptionalLong> lows,
      BiFunction<Family, Integer, OptionalLong> highs) {
    Touch rows = Touch.wholeTable(Touch.Mode.READ, line);
    long known = 0;
    int left = fields;
    for (int i = 0; i < families.length; i++) {
      if (families[i] == null) {
        continue;
      }
      OptionalLong low = lows.apply(families[i], i);
      OptionalLong high = highs.equals(lows) ? low : highs.apply(families[i], i);
      if (low.isEmpty() || high.isEmpty()) {
        break;
      }
      int shift = bits * --left;
      int width = left == fields - 1 ? Long.SIZE - shift : bits;
      long from = known | field(low.getAsLong(), width) << shift;
      long to = known | field(high.getAsLong(), width) << shift | ((1L << shift) - 1);
      if (from > to || beyond(low.getAsLong(), width) != beyond(high.getAsLong(), width)) {
        break;
      }
      rows = new Touch(Touch.Mode.READ, line, from, to);
      if (!low.equals(high)) {
        break;
      }
      known = from;
    }
    return rows;
  }

  /** Values keep their order while they agree in the bits that do not fit. */
  private static long field(long value, int width) {
    long beyond = beyond(value, width);
    return (value + (beyond == 0 ? 0 : Hashes.of(beyond, 0))) & (-1L >>> (Long.SIZE - width));
  }

  private static long beyond(long value, int width) {
    return width == Long.SIZE ? 0 : value >> width;
  }
}
