package reprise.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Done;
import reprise.node.Roles;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.replay.TestDatabase;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Times cuts and restores on a running cluster. Arguments: its folder, and a capture. */
public final class CutsBenchmark {
  private static final int SLICES = 16;

  private final Env env;
  private final Vault vault;
  private final TestDatabase database;

  private CutsBenchmark(ClusterCommand.Context context) {
    env = context.env();
    vault = Vaults.connect(env, context.cluster());
    database = Roles.testDatabase(env, context.cluster());
  }

  public static void main(String[] arguments) {
    CommandLoop.run(
        new ClusterFolder(Path.of(arguments[0])).load(),
        context -> context.env().offload(() -> new CutsBenchmark(context).run(arguments[1])));
  }

  private Done run(String name) {
    Manifest capture = await(() -> new Captures(env, vault).get(name));
    var changes = new RowChanges(env, vault);
    List<Long> positions = await(() -> changes.evenCuts(capture, SLICES));
    List<Cut> cuts =
        time("find 17 cuts", () -> database.slicer().cuts(capture, positions, Progress.NONE));
    time("restore the last cut", () -> restore(capture, cuts, SLICES));
    time("restore the middle cut", () -> restore(capture, cuts, SLICES / 2));
    time("move on to the next cut", () -> restore(capture, cuts, SLICES / 2 + 1));
    time("stay at it", () -> restore(capture, cuts, SLICES / 2 + 1));
    time("restore the base", () -> database.restore(capture, Progress.NONE));
    long middle = positions.get(SLICES / 2);
    time(
        "read the changes of 8,192 requests",
        () -> changes.between(capture, middle, middle + 8192));
    return Done.DONE;
  }

  private CompletableFuture<Done> restore(Manifest capture, List<Cut> cuts, int cut) {
    return database.slicer().startingAt(cuts.get(cut), cuts).restore(capture, Progress.NONE);
  }

  private <T> T time(String what, Supplier<CompletableFuture<T>> work) {
    long start = System.nanoTime();
    T result = await(work);
    System.out.printf("%6.2f s  %s%n", (System.nanoTime() - start) / 1e9, what);
    return result;
  }

  private <T> T await(Supplier<CompletableFuture<T>> work) {
    return Futures.done().thenComposeAsync(_ -> work.get(), env).join();
  }
}
