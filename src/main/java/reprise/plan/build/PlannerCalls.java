package reprise.plan.build;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.plan.stages.Stage;
import reprise.plan.stages.Task;
import reprise.runtime.Address;
import reprise.runtime.Method;

/** What commands and other planners say to a planner. */
final class PlannerCalls {
  static final Duration HEARTBEAT = Duration.ofMillis(200);

  /** A planner that leaves a heartbeat unanswered for this long counts as lost. */
  static final Duration SILENCE = Duration.ofSeconds(2);

  /**
   * @param holders for each of the task's {@link Task#producers producers}, the planners that have
   *     run it, the latest first
   */
  record Run(Task task, List<List<Address>> holders) {}

  /** What one task of the build in {@code folder} left for another. */
  record Intermediate(String folder, Task.Id from, Task.Id to) {}

  record Finished(Task.Id id, Task.Result result) {}

  record Holdings(List<Finished> tasks) {}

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

  static final Method<Intermediate, Optional<byte[]>> READ =
      Method.of(
          "plan.read",
          new Codec<>(
              (name, out) -> write(name.to, write(name.from, out.string(name.folder))),
              in -> new Intermediate(in.string(), readId(in), readId(in))),
          new Codec<>(
              (blob, out) -> {
                out.bool(blob.isPresent());
                blob.ifPresent(out::bytes);
              },
              in -> in.bool() ? Optional.of(in.bytes()) : Optional.empty()));

  private PlannerCalls() {}

  private static ByteWriter write(Task.Id id, ByteWriter out) {
    return out.int8(id.stage().ordinal()).varint(id.index());
  }

  private static Task.Id readId(ByteReader in) {
    return new Task.Id(Stage.values()[in.int8()], in.smallVarint());
  }
}
