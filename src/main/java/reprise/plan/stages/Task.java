package reprise.plan.stages;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.LaidOut;
import reprise.plan.input.Ranks;
import reprise.plan.objects.Survey;

/**
 * One pure function from blobs to blobs.
 *
 * @param slice the blocks of its chunk, if it has one
 * @param context those of the chunk before, if it is a segment's task
 * @param survey each table's {@link Survey} bits, if it scans
 * @param memory about the most bytes that it holds at once
 * @param again true to run it even if it has finished before, because an output was lost
 */
public record Task(
    StageJob job,
    Id id,
    Ranks.@Nullable Slice slice,
    Ranks.@Nullable Slice context,
    Map<String, Long> survey,
    long memory,
    boolean again) {

  /** The tasks that leave this one a blob each. */
  public List<Id> producers() {
    return switch (id.stage) {
      case ORDER, SEGMENT -> List.of();
      case SCAN -> List.of(new Id(Stage.ORDER, id.index));
      case OBJECTS -> allOf(Stage.SCAN);
      case SESSIONS -> allOf(Stage.SCAN, Stage.OBJECTS);
      case LAYOUT, DRAFT -> allOf(Stage.SESSIONS);
    };
  }

  private List<Id> allOf(Stage... stages) {
    return Stream.of(stages)
        .flatMap(stage -> IntStream.range(0, stage.tasks(job)).mapToObj(i -> new Id(stage, i)))
        .toList();
  }

  /** {@code index} is a chunk or a part. */
  public record Id(Stage stage, int index) {
    @Override
    public String toString() {
      return stage.activity + " " + index;
    }
  }

  /**
   * @param lost the tasks whose outputs it could not read. If there are any, it did nothing.
   * @param load a measure of what it left for later stages, from which their memory is estimated
   * @param edgeBytes how much of that is for each part of the sessions. Few sessions make it
   *     uneven.
   */
  public record Result(
      List<Id> lost,
      long load,
      List<Integer> edgeBytes,
      Map<String, Long> survey,
      @Nullable LaidOut laidOut) {
    public static Result of(LaidOut laidOut) {
      return new Result(List.of(), 0, List.of(), Map.of(), laidOut);
    }
  }

  /**
   * What a task computed: a blob for each later task that needs one, blobs of the plan, and its
   * result.
   */
  public record Output(Map<Id, byte[]> work, Map<String, byte[]> plan, Result result) {
    /** The output of a task whose load is the bytes that it wrote. */
    static Output of(Map<Id, byte[]> work, List<Integer> edgeBytes) {
      long bytes = work.values().stream().mapToLong(blob -> blob.length).sum();
      return new Output(work, Map.of(), new Result(List.of(), bytes, edgeBytes, Map.of(), null));
    }
  }
}
