package reprise.plan;

import java.util.LinkedHashMap;
import reprise.model.ByteReader;

/**
 * Merges all seams for one part of the objects. It is the chunks' scan again, over only the heads
 * and tails that {@link SeamLog} exported, and makes the heads' edges.
 */
final class ObjectSeam {
  private final Job job;
  private final EdgeWriter[] edges;
  private final ObjectMemo memo;

  ObjectSeam(Job job) {
    this.job = job;
    edges = EdgeWriter.several(job.parts());
    memo = new ObjectMemo(1024, this::route);
  }

  /** Takes the next chunk's export. */
  void add(byte[] exported) {
    var in = new ByteReader(exported);
    long id = 0;
    long session = 0;
    while (in.hasMore()) {
      long head = in.varint();
      id += head >> SeamLog.KIND_BITS;
      session += in.signed();
      long access = in.int64();
      int slot = memo.slot(access);
      int phase =
          (head & SeamLog.BEGINS_PHASE) != 0 ? memo.phase(slot) + 1 : memo.phaseOf(slot, access);
      memo.add(slot, phase, access, session, id, (head & SeamLog.HEAD) != 0);
    }
  }

  Task.Output finish(int part) {
    var blobs = new LinkedHashMap<String, byte[]>();
    for (int target = 0; target < edges.length; target++) {
      blobs.put(Stage.OBJECTS.key(part, Stage.SESSIONS, target), edges[target].out.toArray());
    }
    return Task.Output.of(blobs);
  }

  private void route(long toSession, long to, long fromSession, long from) {
    edges[job.partOfSession(toSession)].edge(toSession, to, fromSession, from);
  }
}
