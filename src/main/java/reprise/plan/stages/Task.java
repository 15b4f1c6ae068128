package reprise.plan.stages;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.plan.format.LaidOut;
import reprise.plan.input.Ranks;
import reprise.plan.objects.Survey;
import reprise.runtime.Method;

/**
 * One pure function from vault blobs to vault blobs.
 *
 * @param slice the blocks of its chunk, if it reads the capture
 * @param survey each table's {@link Survey} bits, if it scans
 * @param memory about the most bytes that it holds at once
 * @param again true to run it even if it has finished before, because an output was lost
 */
public record Task(
    Job job,
    Id id,
    Ranks.@Nullable Slice slice,
    Map<String, Integer> survey,
    long memory,
    boolean again) {
  public static final Method<Task, Result> RUN =
      Method.of("plan.run", Codec.json(Task.class), Codec.json(Result.class));

  /** Asks a planner for its number of cores. It is also the heartbeat. */
  public static final Method<Done, Long> CORES = Method.of("plan.cores", Codec.DONE, Codec.LONG);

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
      Map<String, Integer> survey,
      @Nullable LaidOut laidOut) {}

  /** What a task computed: blobs for later stages, blobs of the plan, and its result. */
  public record Output(Map<String, byte[]> work, Map<String, byte[]> plan, Result result) {
    /** The output of a task whose load is the bytes that it wrote. */
    static Output of(Map<String, byte[]> work, List<Integer> edgeBytes) {
      long bytes = work.values().stream().mapToLong(blob -> blob.length).sum();
      return new Output(work, Map.of(), new Result(List.of(), bytes, edgeBytes, Map.of(), null));
    }
  }
}
