package reprise.postgres.result;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.Hashes;

/**
 * Digests each column of a result by itself, in any order of rows, since a gateway cannot know
 * which of them will be in doubt. Two more digests tie a column's values to those of the first
 * column and of the one before it.
 */
final class ColumnSums {
  private static final int EACH = 3;

  private long[] sums = {};
  private long first;
  private long previous;

  /** Takes the next row of a DataRow's body or of a sample. */
  void addRow(ByteReader rows) {
    for (int column = 0, count = rows.int16(); column < count; column++) {
      int length = rows.int32();
      int start = rows.skip(Math.max(length, 0));
      add(column, length < 0 ? -1 : Hashes.of(rows.array(), start, length));
    }
  }

  /** Takes the hash of the next value. */
  void add(int column, long hash) {
    int at = column * EACH;
    if (at >= sums.length) {
      sums = Arrays.copyOf(sums, at + EACH);
    }
    first = column == 0 ? hash : first;
    sums[at] += hash;
    if (column > 0) {
      sums[at + 1] += hash * first;
      sums[at + 2] += hash * previous;
    }
    previous = hash;
  }

  byte[] toArray() {
    var out = ByteBuffer.allocate(sums.length * Integer.BYTES);
    Arrays.stream(sums).forEach(sum -> out.putInt(Long.hashCode(sum)));
    return out.array();
  }

  /** Whether two results differ in a digest that no column in doubt has a part in. */
  static boolean differ(byte[] one, byte[] other, List<Integer> doubted) {
    if (one.length != other.length) {
      return true;
    }
    var ours = ByteBuffer.wrap(one).asIntBuffer();
    var theirs = ByteBuffer.wrap(other).asIntBuffer();
    for (int at = 0; at < ours.limit(); at++) {
      int column = at / EACH;
      int partner = at % EACH == 0 ? column : at % EACH == 1 ? 0 : column - 1;
      if (ours.get(at) != theirs.get(at)
          && !doubted.contains(column)
          && !doubted.contains(partner)) {
        return true;
      }
    }
    return false;
  }
}
