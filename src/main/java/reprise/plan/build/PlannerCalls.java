package reprise.plan.build;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Address;
import reprise.runtime.Method;

/** What commands and other planners say to a planner. */
final class PlannerCalls {
  static final Duration HEARTBEAT = Duration.ofMillis(200);

  /** A planner that leaves a heartbeat unanswered for this long counts as lost. */
  static final Duration SILENCE = Duration.ofSeconds(2);

  /**
   * @param holders for each of the task's {@link Task#producers producers}, the planners that
   *     should have its intermediates
   * @param backup the planner that gets a copy of what the task leaves, if there is another
   */
  record Run(Task task, List<List<Address>> holders, @Nullable Address backup) {}

  /** A blob of the build in {@code folder}, cut off after {@code maxBytes}. */
  record Name(String folder, String key, int maxBytes) {
    Name(String folder, String key) {
      this(folder, key, Integer.MAX_VALUE);
    }
  }

  /** Some of the blobs that a task left. The last such batch says that the task has finished. */
  record Copy(StageJob job, Map<String, byte[]> blobs, @Nullable Finished finished) {}

  record Finished(Task.Id id, Task.Result result) {}

  record Holdings(List<Finished> tasks) {}

  private static final Codec<StageJob> JOB = Codec.json(StageJob.class);
  private static final Codec<Finished> FINISHED = Codec.json(Finished.class);

  static final Method<Run, Task.Result> RUN =
      Method.of("plan.run", Codec.json(Run.class), Codec.json(Task.Result.class));

  /** Asks for the number of cores. It is also the heartbeat. */
  static final Method<Done, Long> CORES = Method.of("plan.cores", Codec.DONE, Codec.LONG);

  /** Tells of a planner that has fallen silent, so that no task goes on waiting for it. */
  static final Method<Address, Done> SILENT =
      Method.of("plan.silent", Codec.json(Address.class), Codec.DONE);

  /** Asks which tasks of a build's folder the planner has finished. */
  static final Method<String, Holdings> HOLDINGS =
      Method.of("plan.holdings", Codec.STRING, Codec.json(Holdings.class));

  static final Method<Copy, Done> COPY =
      Method.of("plan.copy", new Codec<>(PlannerCalls::write, PlannerCalls::readCopy), Codec.DONE);

  static final Method<Name, Optional<byte[]>> READ =
      Method.of(
          "plan.read",
          new Codec<>(
              (name, out) -> out.string(name.folder).string(name.key).varint(name.maxBytes),
              in -> new Name(in.string(), in.string(), in.smallVarint())),
          new Codec<>(
              (blob, out) -> {
                out.bool(blob.isPresent());
                blob.ifPresent(out::bytes);
              },
              in -> in.bool() ? Optional.of(in.bytes()) : Optional.empty()));

  private PlannerCalls() {}

  private static void write(Copy copy, ByteWriter out) {
    out.value(copy.job, JOB).varint(copy.blobs.size());
    copy.blobs.forEach((key, bytes) -> out.string(key).bytes(bytes));
    out.list(copy.finished == null ? List.of() : List.of(copy.finished), FINISHED);
  }

  private static Copy readCopy(ByteReader in) {
    StageJob job = in.value(JOB);
    var blobs = new LinkedHashMap<String, byte[]>();
    for (int left = in.count(); left > 0; left--) {
      blobs.put(in.string(), in.bytes());
    }
    return new Copy(job, blobs, in.list(FINISHED).stream().findAny().orElse(null));
  }
}
