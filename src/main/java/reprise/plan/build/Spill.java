package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.plan.build.PlannerCalls.Finished;
import reprise.plan.build.PlannerCalls.Name;
import reprise.plan.format.PlanFolders;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * The results and intermediates of the tasks that this planner has run or backs up. They can be
 * computed again, so they are not synced, and last only until the build or the planner ends.
 */
final class Spill {
  private static final String FOLDER = "spill";
  private static final Duration END_CHECK = Duration.ofSeconds(1);

  private record Place(long offset, int length, long hash) {}

  /** One build's share. */
  private record Held(
      String path, Disk.File file, Map<String, Place> places, Map<Task.Id, Finished> tasks) {}

  private final Env env;
  private final Vault vault;
  private final Map<String, Held> builds = new HashMap<>();
  private final Set<String> ended = new HashSet<>();
  private long files;

  Spill(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
    env.disk().delete(FOLDER);
  }

  CompletableFuture<Done> keep(PlannerCalls.Copy copy) {
    String folder = copy.job().folder();
    refuseIfEnded(folder);
    return Futures.done()
        .thenCompose(_ -> write(builds.computeIfAbsent(folder, _ -> open(copy.job())), copy))
        .exceptionally(
            error -> {
              throw Failure.unreachable("cannot write to its disk: " + Failure.describe(error));
            });
  }

  private static CompletableFuture<Done> write(Held held, PlannerCalls.Copy copy) {
    var writes = new ArrayList<CompletableFuture<Void>>();
    copy.blobs()
        .forEach(
            (key, bytes) -> {
              var place = new Place(held.file.size(), bytes.length, Hashes.of(bytes));
              writes.add(
                  held.file.write(place.offset, bytes).thenRun(() -> held.places.put(key, place)));
            });
    Finished finished = copy.finished();
    return Futures.all(writes)
        .thenApply(
            _ -> {
              if (finished != null) {
                held.tasks.put(finished.id(), finished);
              }
              return Done.DONE;
            });
  }

  /** 0 if it is not here. */
  long size(Name name) {
    Held held = builds.get(name.folder());
    Place place = held == null ? null : held.places.get(name.key());
    return place == null ? 0 : place.length;
  }

  /** Empty if it is not here, or is damaged. */
  CompletableFuture<Optional<byte[]>> read(Name name) {
    Held held = builds.get(name.folder());
    Place place = held == null ? null : held.places.get(name.key());
    if (held == null || place == null) {
      return completedFuture(Optional.empty());
    }
    return held.file
        .read(place.offset, place.length)
        .handle(
            (bytes, error) ->
                error == null && Hashes.of(bytes) == place.hash
                    ? Optional.of(bytes)
                    : Optional.empty());
  }

  Optional<Task.Result> result(String folder, Task.Id id) {
    return Optional.ofNullable(builds.get(folder))
        .map(held -> held.tasks.get(id))
        .map(Finished::result);
  }

  List<Finished> finished(String folder) {
    Held held = builds.get(folder);
    return held == null ? List.of() : List.copyOf(held.tasks.values());
  }

  void refuseIfEnded(String folder) {
    if (ended.contains(folder)) {
      throw Failure.refused("the build in " + folder + " has been finished or deleted");
    }
  }

  long bytes() {
    return builds.values().stream().mapToLong(held -> held.file.size()).sum();
  }

  private Held open(StageJob job) {
    String path = FOLDER + "/" + ++files;
    var held = new Held(path, env.disk().open(path), new HashMap<>(), new LinkedHashMap<>());
    dropOnceEnded(job, held);
    return held;
  }

  /** The vault is asked, since the command may be killed before it can tell. */
  private void dropOnceEnded(StageJob job, Held held) {
    var folders = new PlanFolders(vault, job.capture());
    Futures.repeat(
            () ->
                Futures.sleep(env, END_CHECK)
                    .thenCompose(_ -> folders.isUnderWay(job.folder()).exceptionally(_ -> true)))
        .thenRun(
            () -> {
              ended.add(job.folder());
              builds.remove(job.folder());
              // The space is freed by the close, which is off the loop.
              try {
                env.disk().delete(held.path);
              } finally {
                held.file.close();
              }
            });
  }
}
