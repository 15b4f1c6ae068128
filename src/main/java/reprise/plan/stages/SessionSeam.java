package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.plan.format.PageBuilder;

/**
 * Merges all seams for one part of the target sessions. It drops the edges that an edge of another
 * object or chunk makes inter-session-transitive, and finds where each session ends. It takes one
 * lane at a time, so that the pairs of its sessions stay in the processor's cache.
 */
public final class SessionSeam implements EdgeSink {
  /** In place of a source's position, makes no edge. It marks the last request of a session. */
  static final long ENDING = 0;

  private final StageJob job;
  private final PairMemo pairs = new PairMemo();

  /** By chunk: the lane's edges that the merge by object made. */
  private final EdgeWriter[] crossingInto;

  /** For each edge into the chunk: its target's offset in the chunk, then its index in `ends`. */
  private final LongArrayList order = new LongArrayList();

  /** For each edge: the target's session, the source's session and the source's position. */
  private final LongArrayList ends = new LongArrayList();

  private final ByteWriter encodedPairs = new ByteWriter();
  private final ByteWriter joins = new ByteWriter();
  private final ByteWriter requests = new ByteWriter();
  private long firstId;
  private int lastOffset;

  private SessionSeam(StageJob job) {
    this.job = job;
    crossingInto = new EdgeWriter[job.chunks().count()];
    Arrays.setAll(crossingInto, _ -> new EdgeWriter(0));
  }

  /**
   * Leaves for each chunk two {@link SortedRuns} a lane: its joins, and its {@link SettledEdges}.
   */
  public static Task.Output run(StageJob job, int part, List<byte[]> ofProducers) {
    List<ByteReader> inputs = ofProducers.stream().map(ByteReader::new).toList();
    List<ByteReader> local = inputs.subList(0, job.chunks().count());
    List<ByteReader> crossing = inputs.subList(local.size(), inputs.size());
    List<ByteWriter> chunks = Stream.generate(ByteWriter::new).limit(local.size()).toList();
    var seam = new SessionSeam(job);
    for (int lane = job.firstOfPart(part); lane < job.firstOfPart(part + 1); lane++) {
      seam.lane(
          local.stream().map(SortedRuns::next).toList(),
          crossing.stream().map(SortedRuns::next).toList(),
          chunks);
    }
    var blobs = new LinkedHashMap<Task.Id, byte[]>();
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      blobs.put(new Task.Id(Stage.LAYOUT, chunk), chunks.get(chunk).toArray());
    }
    return Task.Output.of(blobs, List.of());
  }

  @Override
  public void edge(long toSession, long to, long fromSession, long from) {
    order.add((to - firstId) << 32 | ends.size());
    ends.add(toSession);
    ends.add(fromSession);
    ends.add(from);
  }

  private void lane(List<ByteReader> local, List<ByteReader> crossing, List<ByteWriter> chunks) {
    var spans = new SessionSpans(!job.imported());
    local.forEach(spans::read);
    // A later segment may go on with any session.
    NavigableMap<Long, Long> endings = job.bySegment() ? new TreeMap<>() : spans.endings();
    crossing.forEach(run -> EdgeWriter.read(run, this::fileByChunk));
    for (int chunk = 0; chunk < local.size(); chunk++) {
      firstId = job.chunks().first(chunk);
      long lastId = job.chunks().last(chunk);
      EdgeWriter.read(local.get(chunk), job.isContext(chunk) ? this::fileByChunk : this);
      crossingInto[chunk].drain(this);
      endings.subMap(firstId, lastId + 1).forEach((id, session) -> edge(session, id, 0, ENDING));
      settleChunk();
      SortedRuns.write(joins, chunks.get(chunk));
      SortedRuns.write(requests, chunks.get(chunk));
    }
  }

  private void fileByChunk(long toSession, long to, long fromSession, long from) {
    crossingInto[job.chunks().holding(to)].edge(toSession, to, fromSession, from);
  }

  private void settleChunk() {
    joins.truncate(0);
    requests.truncate(0);
    lastOffset = 0;
    long[] sorted = order.elements();
    int count = order.size();
    Arrays.sort(sorted, 0, count);
    for (int from = 0, to = 0; from < count; from = to) {
      int offset = (int) (sorted[from] >>> 32);
      boolean oneTarget = true;
      for (to++; to < count && sorted[to] >>> 32 == offset; to++) {
        oneTarget &= targetSession(sorted[to]) == targetSession(sorted[from]);
      }
      if (!oneTarget) { // joins share the position of the request that they hold back
        LongArrays.stableSort(
            sorted, from, to, (a, b) -> Long.compare(targetSession(a), targetSession(b)));
      }
      boolean last = false;
      for (int i = from; i < to; i++) {
        int edge = (int) sorted[i];
        if (ends.getLong(edge + 2) == ENDING) {
          last = true;
        } else {
          pairs.offer(ends.getLong(edge + 1), ends.getLong(edge + 2));
        }
        if (i + 1 == to || targetSession(sorted[i + 1]) != ends.getLong(edge)) {
          settle(ends.getLong(edge), offset, last);
        }
      }
    }
    order.clear();
    ends.clear();
  }

  private void settle(long session, int offset, boolean last) {
    encodedPairs.truncate(0);
    int kept = pairs.settle(session, firstId + offset, encodedPairs);
    if (session < 0) {
      joins.varint(offset).int64(session).varint(kept);
      joins.raw(encodedPairs.array(), 0, encodedPairs.size());
    } else if (kept > 0 || last) {
      int head = PageBuilder.head(kept, last ? PageBuilder.LAST_OF_SESSION : 0);
      SettledEdges.write(offset - lastOffset, head, encodedPairs, requests);
      lastOffset = offset;
    }
    if (last) {
      pairs.forget(session);
    }
  }

  private long targetSession(long entry) {
    return ends.getLong((int) entry);
  }
}
