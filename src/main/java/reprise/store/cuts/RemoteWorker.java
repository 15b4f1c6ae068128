package reprise.store.cuts;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.store.cuts.WorkerService.Start;
import reprise.store.cuts.WorkerService.Status;

/**
 * Has one of the test store's nodes do the work, so that no rows pass through the command. If that
 * node is lost, the next starts over.
 */
public final class RemoteWorker implements CutWorker {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int MOST_FRESH_STARTS = 3;

  private final Env env;
  private final List<RpcClient> nodes;
  private int chosen;

  /** The last node is tried first: it is no voter if the store has more than three. */
  public RemoteWorker(Env env, List<Node> nodes) {
    this.env = env;
    this.nodes = nodes.reversed().stream().map(node -> new RpcClient(env, node.control())).toList();
  }

  @Override
  public CompletableFuture<List<Cut>> scan(Scan task, Progress progress) {
    return run(() -> new Start(task, null), progress);
  }

  @Override
  public CompletableFuture<Done> load(Load task, Progress progress) {
    Iterator<Load> tries = Stream.iterate(task, Load::again).iterator();
    return run(() -> new Start(null, tries.next()), progress).thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<List<Cut>> run(Supplier<Start> nextTry, Progress progress) {
    return run(nextTry, progress, MOST_FRESH_STARTS);
  }

  /** A task may take hours, so patience begins anew if a node was lost that had been working. */
  private CompletableFuture<List<Cut>> run(Supplier<Start> nextTry, Progress progress, int left) {
    boolean[] worked = {false};
    Progress watched =
        (phase, done, total, detail) -> {
          worked[0] |= done > 0;
          progress.update(phase, done, total, detail);
        };
    return tryInTurn(nextTry, watched)
        .exceptionallyCompose(
            error ->
                worked[0] && left > 0 && Failure.is(Failure.Kind.UNREACHABLE, error)
                    ? run(nextTry, progress, left - 1)
                    : failedFuture(error));
  }

  private CompletableFuture<List<Cut>> tryInTurn(Supplier<Start> nextTry, Progress progress) {
    return Futures.retry(
        env,
        PATIENCE,
        () -> {
          byte[] task = WorkerService.START_CODEC.encode(nextTry.get());
          int tried = chosen;
          RpcClient node = nodes.get(tried);
          return node.call(WorkerService.START, task, WorkerService.LAPSE)
              .thenCompose(id -> await(node, id, progress))
              .whenComplete(
                  (_, error) -> {
                    if (error != null && Failure.is(Failure.Kind.UNREACHABLE, error)) {
                      chosen = (tried + 1) % nodes.size();
                    }
                  });
        });
  }

  private static CompletableFuture<List<Cut>> await(RpcClient node, long id, Progress progress) {
    return node.call(WorkerService.POLL, id, WorkerService.LAPSE)
        .thenCompose(
            answer -> {
              Status status = WorkerService.STATUS_CODEC.decode(answer);
              if (status.cuts() != null) {
                return completedFuture(status.cuts());
              } else if (status.total() > 0) {
                progress.update(status.phase(), status.done(), status.total(), "");
              }
              return await(node, id, progress);
            });
  }
}
