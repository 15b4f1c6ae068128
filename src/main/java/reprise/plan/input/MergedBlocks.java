package reprise.plan.input;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.BlockReader;
import reprise.model.Failure;
import reprise.model.OrderKey;

/**
 * Visits a slice's requests in key order, and refuses keys that are not unique. A block is decoded
 * only while the merge is inside its key range.
 */
public final class MergedBlocks {
  /** Takes the requests of one block, in order. */
  public interface Visitor {
    void visit(long id, int index);
  }

  /** Called when a block's first request within the slice is reached, with its index. */
  public interface Opener {
    Visitor open(BlockReader block, BlockReader.Heads heads, int firstIndex);
  }

  private static final class Cursor implements Comparable<Cursor> {
    final BlockReader block;
    final BlockReader.Heads heads;
    @Nullable Visitor visitor;
    int index;
    long major;
    long minor;

    Cursor(BlockReader block) {
      this.block = block;
      this.heads = block.heads();
      moveTo(0);
    }

    void moveTo(int next) {
      index = next;
      major = heads.major()[next];
      minor = heads.minor()[next];
    }

    int compareTo(long otherMajor, long otherMinor) {
      return major != otherMajor
          ? Long.compare(major, otherMajor)
          : Long.compare(minor, otherMinor);
    }

    @Override
    public int compareTo(Cursor other) {
      return compareTo(other.major, other.minor);
    }
  }

  private MergedBlocks() {}

  public static void visit(Ranks.Slice slice, List<BlockReader> blocks, Opener opener) {
    var open = new ObjectHeapPriorityQueue<Cursor>();
    int opened = 0;
    long lastMajor = 0;
    long lastMinor = 0;
    for (long id = slice.skipped() + 1; id <= slice.last(); id++) {
      while (opened < blocks.size() && startsBy(slice.blocks().get(opened).lowest(), open)) {
        open.enqueue(new Cursor(blocks.get(opened++)));
      }
      if (open.isEmpty()) {
        throw Failure.refused("the capture's blocks end before request " + id);
      }
      Cursor next = open.first();
      if (id > slice.skipped() + 1 && next.compareTo(lastMajor, lastMinor) <= 0) {
        throw outOfOrder(next, lastMajor, lastMinor);
      }
      lastMajor = next.major;
      lastMinor = next.minor;
      if (id >= slice.first()) {
        if (next.visitor == null) {
          next.visitor = opener.open(next.block, next.heads, next.index);
        }
        next.visitor.visit(id, next.index);
      }
      if (next.index + 1 < next.block.count()) {
        next.moveTo(next.index + 1);
        open.changed();
      } else {
        open.dequeue();
      }
    }
  }

  private static boolean startsBy(OrderKey lowest, ObjectHeapPriorityQueue<Cursor> open) {
    return open.isEmpty() || open.first().compareTo(lowest.major(), lowest.minor()) >= 0;
  }

  private static Failure outOfOrder(Cursor next, long lastMajor, long lastMinor) {
    String key = next.major + "." + next.minor;
    return Failure.refused(
        next.compareTo(lastMajor, lastMinor) == 0
            ? "the capture has two requests with the order key " + key
            : "the capture has a block that is out of order at the key " + key);
  }
}
