package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.Flags;
import reprise.capture.block.Touches;
import reprise.model.ByteWriter;
import reprise.plan.format.Stamps;
import reprise.plan.format.Step;
import reprise.plan.objects.ObjectMap;

/**
 * The stateful single forward scan of one chunk. It makes every edge that earlier chunks cannot
 * change, and hands the rest of the work to the seams. Objects are independent, so it scans one
 * group of them at a time.
 */
public final class ChunkScan {
  private final long firstId;
  private final int firstSettledPhase;
  private final Accesses[] groups = new Accesses[Accesses.GROUPS];
  private final SessionSpans spans;

  /** By the numbers that {@link #spans} gives. */
  private final LongArrayList sessions = new LongArrayList();

  private final LaneEdges edges;
  private final ObjectMemo memo;
  private final SeamLog log;
  private final boolean context;
  private final @Nullable SegmentFences fences;

  private ChunkScan(StageJob job, int chunk) {
    int size = job.chunks().size(chunk);
    firstId = job.chunks().first(chunk);
    firstSettledPhase = chunk == 0 ? 0 : ObjectMemo.FIRST_SETTLED_PHASE;
    Arrays.setAll(groups, _ -> new Accesses(2 * (size / Accesses.GROUPS)));
    spans = new SessionSpans(!job.imported());
    edges = new LaneEdges(size / 2 * EdgeWriter.USUAL_BYTES);
    memo = new ObjectMemo(edges, 0);
    context = job.isContext(chunk);
    fences = SegmentFences.of(job, chunk);
    log = new SeamLog(sessions, firstSettledPhase, chunk == job.chunks().count() - 1);
  }

  public static Task.Output run(StageJob job, int chunk, Map<String, Long> survey, byte[] stamps) {
    var scan = new ChunkScan(job, chunk);
    scan.group(new Stamps(stamps), new ObjectMap(survey, job.bySegment()));
    scan.spans.write(scan.edges::lane);
    if (scan.fences != null) {
      scan.fences.addEdges(scan.edges);
    }
    var blobs = new LinkedHashMap<Task.Id, byte[]>();
    var exports = new ByteWriter();
    for (int part = 0; part < job.parts(); part++) {
      exports.truncate(0);
      for (int group = job.firstOfPart(part); group < job.firstOfPart(part + 1); group++) {
        scan.scan(scan.groups[group], exports);
      }
      blobs.put(new Task.Id(Stage.OBJECTS, part), exports.toArray());
    }
    return scan.edges.output(job, blobs);
  }

  private void group(Stamps stamps, ObjectMap objects) {
    ObjectMap.Table[] tables =
        stamps.tables.stream().map(objects::table).toArray(ObjectMap.Table[]::new);
    var touch = new Touches();
    while (stamps.next()) {
      boolean changesSchema = false;
      for (int left = stamps.touchCount; left > 0; left--) {
        touch.read(stamps.touches);
        objects.add(touch.mode, tables[touch.table], touch.low, touch.high);
        changesSchema |= ObjectMap.replaces(touch.mode, touch.low, touch.high);
      }
      if (fences != null && stamps.touchCount > 0) {
        fences.add(stamps.session, stamps.id, Flags.snapshotNode(stamps.flags), changesSchema);
      }
      request(stamps.id, stamps.session, stamps.flags, objects);
    }
  }

  private void request(long id, long session, int flags, ObjectMap objects) {
    int number = spans.add(session, id, flags);
    if (number == sessions.size()) {
      sessions.add(session);
    }
    boolean split = Flags.snapshotNode(flags);
    int count = objects.finish();
    for (int i = 0; i < count; i++) {
      long access = objects.get(i);
      groups[Accesses.groupOf(access)].add(
          access, (int) (id - firstId), number, split && !objects.isSchema(access));
    }
  }

  private void scan(Accesses group, ByteWriter exports) {
    for (int i = 0; i < group.size(); i++) {
      long access = group.access(i);
      int slot = memo.slot(access);
      int phase = memo.phaseOf(slot, access);
      log.access(slot, phase, phase != memo.phase(slot));
      long session = sessions.getLong(group.sessionNumber(i));
      long id = firstId + group.offset(i);
      long position = group.isBySnapshot(i) ? Step.snapshotOf(id) : id;
      memo.add(slot, phase, access, session, position, !context && phase >= firstSettledPhase);
    }
    log.export(group, memo, exports);
    memo.clear();
  }
}
