package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** One table's rows between two clearings, in key order: a sorted list of leaves. */
final class RowTree {
  /** A leaf that holds more than this is split, unless it is a single row. */
  static final int LEAF_BYTES = 32 << 10;

  /** About what a tree takes before it has a row, with its table's entry. */
  static final int EMPTY_BYTES = 1500;

  private final List<Leaf> leaves = new ArrayList<>(List.of(new Leaf(new byte[0], 0)));
  private final LongArrayList lowHeads = LongArrayList.of(Long.MIN_VALUE);

  private final BiConsumer<RowTree, Leaf> sweepLater;
  private long bytes;
  private long liveBytes;

  /** The leaf that took a version, and the size of the version that it replaced. */
  record Put(Leaf leaf, int replacedBytes) {}

  /** Takes rows in key order, until it returns false. */
  interface Visitor {
    boolean visit(Leaf leaf, int slot);
  }

  /** {@code sweepLater} takes each leaf that is split off one that waits for a sweep. */
  RowTree(BiConsumer<RowTree, Leaf> sweepLater) {
    this.sweepLater = sweepLater;
  }

  /** The size of all versions in it. */
  long bytes() {
    return bytes;
  }

  /** The same with the leaves' slack. */
  long heapBytes() {
    return leaves.stream().mapToLong(Leaf::capacity).sum();
  }

  /** That of the latest rows, as {@link RowSizes} counts it. */
  long liveBytes() {
    return liveBytes;
  }

  long liveBytes(byte[] key) {
    long head = Leaf.head(key);
    Leaf leaf = leafFor(key, head);
    return leaf.liveBytes(leaf.find(key, head));
  }

  Leaf leafFor(byte[] key, long head) {
    return leaves.get(indexOf(key, head));
  }

  /** Visits the rows from a key on, and returns whether it reached the end. */
  boolean walk(byte[] from, Visitor visitor) {
    return walkLeaves(
        from,
        (leaf, first) -> {
          for (int slot = first; slot < leaf.rows(); slot++) {
            if (!visitor.visit(leaf, slot)) {
              return false;
            }
          }
          return true;
        });
  }

  /** The same, but visits only the first of those rows in each leaf. */
  boolean walkLeaves(byte[] from, Visitor visitor) {
    long head = Leaf.head(from);
    int first = indexOf(from, head);
    int found = leaves.get(first).find(from, head);
    int slot = found < 0 ? ~found : found;
    for (int index = first; index < leaves.size(); index++, slot = 0) {
      Leaf leaf = leaves.get(index);
      if (slot < leaf.rows() && !visitor.visit(leaf, slot)) {
        return false;
      }
    }
    return true;
  }

  /** Adds a row's newest version. */
  Put put(byte[] key, long timestamp, Leaf.Value value, Retention retention, byte[] scratch) {
    long head = Leaf.head(key);
    int size = Leaf.sizeOf(key, value.length());
    while (true) {
      int index = indexOf(key, head);
      Leaf leaf = leaves.get(index);
      int found = leaf.find(key, head);
      if (found == ~Leaf.MAX_ROWS) {
        // Keys that arrive in order leave full leaves behind them.
        byte[] last = leaf.key(Leaf.MAX_ROWS - 1);
        int capacity = Leaf.withSlack(Math.min(leaf.bytes(), LEAF_BYTES));
        insert(index + 1, new Leaf(Row.keyAfter(last), capacity));
      } else if (found < 0 && leaf.rows() == Leaf.MAX_ROWS) {
        split(index, retention, scratch);
      } else if (leaf.hasRoomFor(size)) {
        var put = new Put(leaf, leaf.replacedBytes(found));
        liveBytes +=
            (value.exists() ? RowSizes.of(key.length, value.length()) : 0) - leaf.liveBytes(found);
        leaf.put(found, key, timestamp, value);
        bytes += size;
        return put;
      } else {
        collect(leaf, retention, size, scratch);
        if (leaf.bytes() > LEAF_BYTES && leaf.rows() > 1) {
          split(index, retention, scratch);
        }
      }
    }
  }

  /** See {@link Leaf#collect}. */
  boolean collect(Leaf leaf, Retention retention, int extra, byte[] scratch) {
    bytes -= leaf.bytes();
    boolean collectable = leaf.collect(retention, extra, scratch);
    bytes += leaf.bytes();
    return collectable;
  }

  private void split(int index, Retention retention, byte[] scratch) {
    Leaf lower = leaves.get(index);
    bytes -= lower.bytes();
    Leaf upper = lower.split(retention, scratch);
    bytes += lower.bytes() + upper.bytes();
    insert(index + 1, upper);
    if (lower.queued) {
      sweepLater.accept(this, upper);
    }
  }

  /** Joins a leaf that has been swept with its neighbours, so that few rows keep few leaves. */
  void shrink(Leaf leaf) {
    int index = indexOf(leaf.low, Leaf.head(leaf.low));
    if (index > 0 && leaf.rows() == 0) {
      remove(index);
      return;
    }
    if (index + 1 < leaves.size()) {
      joinIfSmall(index);
    }
    if (index > 0) {
      joinIfSmall(index - 1);
    }
  }

  /** A leaf that waits for its sweep has its turn then. */
  private void joinIfSmall(int index) {
    Leaf lower = leaves.get(index);
    Leaf upper = leaves.get(index + 1);
    if (!lower.queued
        && !upper.queued
        && lower.rows() + upper.rows() <= Leaf.MAX_ROWS * 3 / 4
        && (long) lower.bytes() + upper.bytes() <= LEAF_BYTES / 2) {
      lower.absorb(upper);
      remove(index + 1);
    }
  }

  private void remove(int index) {
    leaves.remove(index);
    lowHeads.removeLong(index);
  }

  private void insert(int index, Leaf leaf) {
    leaves.add(index, leaf);
    lowHeads.add(index, Leaf.head(leaf.low));
  }

  /** The last leaf whose low bound is not above the key. */
  private int indexOf(byte[] key, long head) {
    long[] heads = lowHeads.elements();
    int from = 0;
    int to = lowHeads.size() - 1;
    while (from < to) {
      int middle = (from + to + 1) >>> 1;
      if (heads[middle] < head
          || (heads[middle] == head && Arrays.compareUnsigned(leaves.get(middle).low, key) <= 0)) {
        from = middle;
      } else {
        to = middle - 1;
      }
    }
    return from;
  }
}
