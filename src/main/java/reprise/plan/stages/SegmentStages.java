package reprise.plan.stages;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.capture.block.BlockReader;
import reprise.plan.input.Ranks;

/** Takes one chunk of a plan by segment through all five stages, with nothing stored between. */
public final class SegmentStages {
  private SegmentStages() {}

  /**
   * @param slices one for each of the job's chunks
   * @param blocks those of each slice. The context's need only their stamps.
   */
  public static Task.Output run(
      StageJob job, List<Ranks.Slice> slices, List<List<BlockReader>> blocks) {
    int own = slices.size() - 1;
    var survey = new TreeMap<String, Long>();
    var ordered = new ArrayList<Task.Output>();
    for (int chunk = 0; chunk <= own; chunk++) {
      ordered.add(ChunkOrder.run(job, chunk, slices.get(chunk), blocks.get(chunk)));
      ordered
          .getLast()
          .result()
          .survey()
          .forEach((table, uses) -> survey.merge(table, uses, (a, b) -> a | b));
    }
    var scanned = new ArrayList<Task.Output>();
    for (int chunk = 0; chunk <= own; chunk++) {
      scanned.add(ChunkScan.run(job, chunk, survey, left(ordered.get(chunk), Stage.SCAN, chunk)));
    }
    scanned.add(ObjectSeam.run(job, 0, leftByEach(scanned, Stage.OBJECTS)));
    byte[] edges =
        left(SessionSeam.run(job, 0, leftByEach(scanned, Stage.SESSIONS)), Stage.LAYOUT, own);
    Task.Output layout =
        ChunkLayout.run(job, own, slices.get(own), blocks.get(own), List.of(edges));
    var blobs = new LinkedHashMap<>(layout.plan());
    blobs.putAll(ordered.get(own).plan());
    return new Task.Output(Map.of(), blobs, layout.result());
  }

  private static List<byte[]> leftByEach(List<Task.Output> outputs, Stage reader) {
    return outputs.stream().map(output -> left(output, reader, 0)).toList();
  }

  private static byte[] left(Task.Output output, Stage reader, int index) {
    return requireNonNull(output.work().get(new Task.Id(reader, index)));
  }
}
