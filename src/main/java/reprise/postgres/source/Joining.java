package reprise.postgres.source;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.gateway.Seat;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.proxy.Control;
import reprise.postgres.proxy.Proxy;
import reprise.postgres.wal.Watch;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;
import reprise.vault.Vault;

/**
 * Has a life that has served nothing yet join a capture that is recording. The start's survey holds
 * passwords and is never stored, so it takes another gateway that records.
 */
record Joining(
    Env env, Vault vault, Lives.Life life, Proxy proxy, Supplier<List<RpcClient>> peers) {
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  private record Briefed(RpcClient peer, Control.Survey survey) {}

  /** It never fails. A life that has not joined makes a gap. */
  CompletableFuture<Done> attempt(String folder) {
    return vault
        .keys(folder, Captures.baseKey(0))
        // Until then, a start may yet try again under a later snapshot.
        .thenCompose(
            begun -> begun.isEmpty() || proxy.isRecording() ? Futures.done() : join(folder))
        .exceptionally(
            error -> {
              LoggerFactory.getLogger(Joining.class)
                  .warn("cannot join the capture: {}", Failure.describe(error));
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> join(String folder) {
    var newcomer = new Control.Newcomer(folder, life.control());
    return askEach(
            peers.get(),
            peer ->
                peer.call(Control.BRIEF, newcomer, PATIENCE).thenApply(it -> new Briefed(peer, it)))
        .thenCompose(
            answers -> {
              // What the peers announce from here on adds to this, and they are asked for the rest.
              proxy.prepare(answers.getFirst().survey);
              return new Lives(vault)
                  .takeSeat(env, folder, life)
                  .thenCompose(
                      seat ->
                          askEach(answers, it -> it.peer.call(Control.NEWS, folder, PATIENCE))
                              .thenCompose(news -> record(folder, seat, news)));
            });
  }

  private CompletableFuture<Done> record(String folder, Seat seat, List<Control.News> news) {
    proxy.join(folder, seat, news);
    var self = new RpcClient(env, life.control());
    return self.call(Watch.START, new Watch.Start(folder, false), PATIENCE)
        .whenComplete((_, _) -> self.close());
  }

  /** Leaves out those that fail, and fails if all do. */
  private static <P, R> CompletableFuture<List<R>> askEach(
      List<P> asked, Function<P, CompletableFuture<R>> ask) {
    return Futures.all(
            asked.stream()
                .map(ask)
                .map(it -> it.handle((answer, _) -> Optional.ofNullable(answer)))
                .toList())
        .thenApply(
            all -> {
              List<R> answers = all.stream().flatMap(Optional::stream).toList();
              if (answers.isEmpty()) {
                throw Failure.unreachable("no gateway that records has answered");
              }
              return answers;
            });
  }
}
