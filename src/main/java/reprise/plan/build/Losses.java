package reprise.plan.build;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.plan.stages.Stage;
import reprise.plan.stages.Task;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Finds the blobs of a plan that the recorders no longer have. */
final class Losses {
  private static final int CHECKS_AT_ONCE = 32;

  private Losses() {}

  /**
   * The tasks that made them. A blob that is down to one copy may be damaged, so its recorder must
   * read it.
   */
  static CompletableFuture<List<Task.Id>> find(
      Env env, Vault vault, String folder, PlanIndex index) {
    var lost = new LinkedHashSet<Task.Id>();
    return vault
        .keysHeldTwice(folder)
        .thenCompose(safe -> env.offload(() -> makersOfAllBut(safe, index)))
        .thenCompose(
            doubtful ->
                Futures.forEach(
                    doubtful.entrySet(),
                    CHECKS_AT_ONCE,
                    blob ->
                        lost.contains(blob.getValue())
                            ? Futures.done()
                            : TaskRun.orLost(vault.get(folder, blob.getKey(), 0))
                                .thenApply(found -> found.isEmpty() && lost.add(blob.getValue()))))
        .thenApply(_ -> List.copyOf(lost));
  }

  private static Map<String, Task.Id> makersOfAllBut(Set<String> keys, PlanIndex index) {
    var makers = new LinkedHashMap<String, Task.Id>();
    for (int chunk = 0; chunk < index.chunks(); chunk++) {
      var layout = new Task.Id(Stage.LAYOUT, chunk);
      makers.put(PlanFolders.commitsKey(chunk), new Task.Id(Stage.ORDER, chunk));
      PlanFolders.layoutKeys(chunk, lane -> index.pages(layout.index(), lane))
          .forEach(key -> makers.put(key, layout));
    }
    keys.forEach(makers::remove);
    return makers;
  }
}
