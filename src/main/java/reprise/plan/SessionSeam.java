package reprise.plan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import reprise.model.ByteReader;

/**
 * Merges all seams for one part of the target sessions. It drops the edges that an edge of another
 * object or chunk makes inter-session-transitive, and finds where each session ends.
 */
final class SessionSeam implements EdgeSink {
  private final PairMemo pairs = new PairMemo(Long.MAX_VALUE);

  /** For each edge into the chunk: its target's offset in the chunk, then its index in `ends`. */
  private final LongArrayList order = new LongArrayList();

  /** For each edge: the target's session, the source's session and the source's position. */
  private final LongArrayList ends = new LongArrayList();

  private long firstId;

  private SessionSeam() {}

  /** Leaves for each chunk the IDs that end a session, after a count, and then its final edges. */
  static Task.Output run(Job job, int part, List<byte[]> ofChunks, List<byte[]> ofObjects) {
    var spans = new SessionSpans(!job.imported());
    List<ByteReader> local = ofChunks.stream().map(ByteReader::new).toList();
    local.forEach(spans::read);
    NavigableMap<Long, Long> endings = spans.endings();
    List<EdgeCursor> crossing =
        ofObjects.stream().map(blob -> new EdgeCursor(new ByteReader(blob))).toList();
    var seam = new SessionSeam();
    var blobs = new LinkedHashMap<String, byte[]>();
    for (int chunk = 0; chunk < local.size(); chunk++) {
      seam.firstId = job.chunks().first(chunk);
      long lastId = job.chunks().last(chunk);
      new EdgeCursor(local.get(chunk)).readAll(seam);
      crossing.forEach(cursor -> cursor.readThrough(lastId, seam));
      Map<Long, Long> ended = endings.subMap(seam.firstId, lastId + 1);
      var kept = new EdgeWriter();
      kept.out.varint(ended.size());
      ended.keySet().forEach(kept.out::varint);
      seam.settle(kept);
      ended.values().forEach(seam.pairs::forget);
      blobs.put(Stage.SESSIONS.key(part, Stage.LAYOUT, chunk), kept.out.toArray());
    }
    return Task.Output.of(blobs);
  }

  @Override
  public void edge(long toSession, long to, long fromSession, long from) {
    order.add((to - firstId) << 32 | ends.size());
    ends.add(toSession);
    ends.add(fromSession);
    ends.add(from);
  }

  private void settle(EdgeSink kept) {
    long[] sorted = order.elements();
    int count = order.size();
    Arrays.sort(sorted, 0, count);
    for (int from = 0, to = 0; from < count; from = to) {
      long offset = sorted[from] >>> 32;
      boolean oneTarget = true;
      for (; to < count && sorted[to] >>> 32 == offset; to++) {
        oneTarget &= targetSession(sorted[to]) == targetSession(sorted[from]);
      }
      if (!oneTarget) { // joins share the position of the request that they hold back
        LongArrays.stableSort(
            sorted, from, to, (a, b) -> Long.compare(targetSession(a), targetSession(b)));
      }
      for (int i = from; i < to; i++) {
        int edge = (int) sorted[i];
        pairs.offer(ends.getLong(edge + 1), ends.getLong(edge + 2));
        if (i + 1 == to || targetSession(sorted[i + 1]) != ends.getLong(edge)) {
          pairs.settle(ends.getLong(edge), firstId + offset, kept);
        }
      }
    }
    order.clear();
    ends.clear();
  }

  private long targetSession(long entry) {
    return ends.getLong((int) entry);
  }
}
