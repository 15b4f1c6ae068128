package reprise.plan.stages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import reprise.model.ByteReader;
import reprise.plan.format.Step;
import reprise.plan.objects.ObjectMap;

/**
 * Merges all seams for one part of the objects. It is the chunks' scan again, over only the heads
 * and tails that {@link SeamLog} exported, and makes the heads' edges. It too takes one group at a
 * time.
 */
public final class ObjectSeam {
  private final LaneEdges edges;
  private final ObjectMemo memo;

  /** The objects of the present run, and their slots in the memo. */
  private final LongArrayList objects = new LongArrayList();

  private final IntArrayList slots = new IntArrayList();

  private ObjectSeam(int exportedBytes, long firstTarget) {
    edges = new LaneEdges(exportedBytes / 2);
    memo = new ObjectMemo(edges, firstTarget);
  }

  public static Task.Output run(StageJob job, int part, List<byte[]> ofChunks) {
    List<ByteReader> exports = ofChunks.stream().map(ByteReader::new).toList();
    var seam =
        new ObjectSeam(exports.stream().mapToInt(ByteReader::remaining).sum(), job.firstTarget());
    for (int group = job.firstOfPart(part); group < job.firstOfPart(part + 1); group++) {
      for (int chunk = 0; chunk < exports.size(); chunk++) {
        seam.add(SortedRuns.next(exports.get(chunk)), job.chunks().first(chunk));
      }
      seam.memo.clear();
    }
    return seam.edges.output(job, Map.of());
  }

  private void add(ByteReader in, long firstId) {
    long id = firstId;
    long session = 0;
    while (in.hasMore()) {
      long head = in.varint();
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
        long reference = in.varint();
        int number = SeamLog.numberIn(reference);
        access = ObjectMap.access(objects.getLong(number), SeamLog.modeIn(reference));
        slot = slots.getInt(number);
      }
      int phase =
          (head & SeamLog.BEGINS_PHASE) != 0 ? memo.phase(slot) + 1 : memo.phaseOf(slot, access);
      long position = (head & SeamLog.BY_SNAPSHOT) != 0 ? Step.snapshotOf(id) : id;
      memo.add(slot, phase, access, session, position, (head & SeamLog.HEAD) != 0);
    }
    objects.clear();
    slots.clear();
  }
}
