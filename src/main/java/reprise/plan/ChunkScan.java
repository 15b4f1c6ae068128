package reprise.plan;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import reprise.capture.block.Touches;
import reprise.model.ByteWriter;

/**
 * The stateful single forward scan of one chunk. It makes every edge that earlier chunks cannot
 * change, and hands the rest of the work to the seams.
 */
final class ChunkScan {
  /** The merge by session is exact, so here the pairs of up to 128 sessions are enough. */
  private static final int CACHED_PAIRS = 1 << 14;

  private final Job job;
  private final EdgeWriter[] edges;
  private final PairMemo pairs = new PairMemo(CACHED_PAIRS);
  private final ObjectMemo memo;
  private final SessionSpans spans;
  private final SeamLog log;
  private final int firstSettledPhase;

  private ChunkScan(Job job, int chunk) {
    this.job = job;
    int size = job.chunks().size(chunk);
    edges = EdgeWriter.several(job.parts());
    memo = new ObjectMemo(size, this::offer);
    spans = new SessionSpans(!job.imported());
    firstSettledPhase = chunk == 0 ? 0 : ObjectMemo.FIRST_SETTLED_PHASE;
    log = new SeamLog(job, chunk, firstSettledPhase);
  }

  static Task.Output run(Job job, int chunk, Map<String, Integer> survey, byte[] stamps) {
    var scan = new ChunkScan(job, chunk);
    scan.scan(new Stamps(stamps), new ObjectMap(survey));
    var blobs = new LinkedHashMap<String, byte[]>();
    ByteWriter[] bySession = new ByteWriter[job.parts()];
    Arrays.setAll(bySession, _ -> new ByteWriter());
    scan.spans.write(bySession, job::partOfSession);
    ByteWriter[] byObject = scan.log.export(scan.memo);
    for (int part = 0; part < job.parts(); part++) {
      ByteWriter edges = scan.edges[part].out;
      bySession[part].raw(edges.array(), 0, edges.size());
      blobs.put(Stage.SCAN.key(chunk, Stage.SESSIONS, part), bySession[part].toArray());
      blobs.put(Stage.SCAN.key(chunk, Stage.OBJECTS, part), byObject[part].toArray());
    }
    return Task.Output.of(blobs);
  }

  private void scan(Stamps stamps, ObjectMap objects) {
    ObjectMap.Table[] tables =
        stamps.tables.stream().map(objects::table).toArray(ObjectMap.Table[]::new);
    var touch = new Touches();
    while (stamps.next()) {
      for (int left = stamps.touchCount; left > 0; left--) {
        touch.read(stamps.touches);
        objects.add(touch.mode, tables[touch.table], touch.low, touch.high);
      }
      request(stamps.id, stamps.session, stamps.flags, objects);
    }
  }

  private void request(long id, long session, int flags, ObjectMap objects) {
    log.request(session, spans.add(session, id, flags));
    int count = objects.finish();
    for (int i = 0; i < count; i++) {
      long access = objects.access(i);
      int slot = memo.slot(access);
      int phase = memo.phaseOf(slot, access);
      log.access(access, slot, phase, phase != memo.phase(slot));
      memo.add(slot, phase, access, session, id, phase >= firstSettledPhase);
    }
    pairs.settle(session, id, edges[job.partOfSession(session)]);
  }

  private void offer(long toSession, long to, long fromSession, long from) {
    if (toSession < 0) {
      edges[job.partOfSession(toSession)].edge(toSession, to, fromSession, from);
    } else {
      pairs.offer(fromSession, from);
    }
  }
}
