package reprise.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import reprise.model.ByteReader;

/**
 * Merges all seams for one part of the objects. It is the chunks' scan again, over only the heads
 * and tails that {@link SeamLog} exported, and makes the heads' edges.
 */
final class ObjectSeam {
  private final Job job;
  private final LaneEdges edges = new LaneEdges(0);
  private final ObjectMemo memo = new ObjectMemo(edges);

  /** The objects of the present export, and their slots in the memo. */
  private final LongArrayList objects = new LongArrayList();

  private final IntArrayList slots = new IntArrayList();

  ObjectSeam(Job job) {
    this.job = job;
  }

  /** Takes the next chunk's export. */
  void add(byte[] exported) {
    var in = new ByteReader(exported);
    long id = 0;
    long session = 0;
    while (in.hasMore()) {
      long head = in.signed();
      id += head >> SeamLog.KIND_BITS;
      session += in.signed();
      long access;
      int slot;
      if ((head & SeamLog.NEW_OBJECT) != 0) {
        access = in.int64();
        slot = memo.slot(access);
        objects.add(ObjectMap.object(access));
        slots.add(slot);
      } else {
        long again = in.varint();
        int index = objects.size() - 1 - (int) ObjectMap.object(again);
        access = ObjectMap.access(objects.getLong(index), ObjectMap.mode(again));
        slot = slots.getInt(index);
      }
      int phase =
          (head & SeamLog.BEGINS_PHASE) != 0 ? memo.phase(slot) + 1 : memo.phaseOf(slot, access);
      memo.add(slot, phase, access, session, id, (head & SeamLog.HEAD) != 0);
    }
    objects.clear();
    slots.clear();
  }

  Task.Output finish(int part) {
    var blobs = new LinkedHashMap<String, byte[]>();
    edges.addBlobs(job, Stage.OBJECTS, part, blobs);
    return Task.Output.of(blobs);
  }
}
