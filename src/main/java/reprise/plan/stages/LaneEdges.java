package reprise.plan.stages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import reprise.model.ByteWriter;
import reprise.plan.format.Step;

/** Files edges under their targets' lanes, for the merge by session. */
final class LaneEdges implements EdgeSink {
  private final EdgeWriter[] lanes = new EdgeWriter[Step.LANES];

  LaneEdges(int expectedBytes) {
    Arrays.setAll(lanes, _ -> new EdgeWriter(expectedBytes / Step.LANES));
  }

  @Override
  public void edge(long toSession, long to, long fromSession, long from) {
    lanes[Step.laneOf(toSession)].edge(toSession, to, fromSession, from);
  }

  /** For what comes before a lane's edges. */
  ByteWriter lane(int lane) {
    return lanes[lane].out;
  }

  /**
   * The other blobs, and one for each part, with a {@link SortedRuns run} for each of its lanes.
   */
  Task.Output output(StageJob job, Map<Task.Id, byte[]> others) {
    var blobs = new LinkedHashMap<>(others);
    var sizes = new ArrayList<Integer>();
    var out = new ByteWriter();
    for (int part = 0; part < job.parts(); part++) {
      out.truncate(0);
      for (int lane = job.firstOfPart(part); lane < job.firstOfPart(part + 1); lane++) {
        SortedRuns.write(lane(lane), out);
      }
      blobs.put(new Task.Id(Stage.SESSIONS, part), out.toArray());
      sizes.add(out.size());
    }
    return Task.Output.of(blobs, sizes);
  }
}
