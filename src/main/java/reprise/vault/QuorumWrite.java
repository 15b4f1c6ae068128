package reprise.vault;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.vault.Protocol.Status;

/**
 * One try at making a write durable on two recorders that have caught up.
 *
 * <p>Two acknowledgements are not enough. The first sender may have lost its disk since, and caught
 * up from a peer that did not have the write yet. So both must then answer a ping as the same
 * incarnations. Any later restart finds the write on the other.
 */
final class QuorumWrite {
  /** A recorder that is further behind is left to copy from its peers. */
  private static final long MAX_LAGGING_BYTES = 32 << 20;

  private final CompletableFuture<Done> confirmed = new CompletableFuture<>();
  private final Map<Remote, Long> incarnations = new LinkedHashMap<>();
  private final List<String> problems = new ArrayList<>();

  private QuorumWrite() {}

  static <Q> CompletableFuture<Done> run(
      List<Remote> remotes, Method<Q, Status> method, Q request, int bytes) {
    var write = new QuorumWrite();
    Futures.all(remotes.stream().map(remote -> write.send(remote, method, request, bytes)).toList())
        .whenComplete(
            (_, error) ->
                write.confirmed.completeExceptionally(
                    error != null ? error : Round.tooFew(write.problems)));
    return write.confirmed;
  }

  private <Q> CompletableFuture<Done> send(
      Remote remote, Method<Q, Status> method, Q request, int bytes) {
    CompletableFuture<Status> call =
        remote.laggingBytes > MAX_LAGGING_BYTES
            ? failedFuture(Failure.unreachable("it is too far behind"))
            : remote.call(method, request);
    confirmed.whenComplete(
        (_, _) -> {
          remote.laggingBytes += bytes;
          call.whenComplete((_, _) -> remote.laggingBytes -= bytes);
        });
    return call.thenCompose(status -> acknowledged(remote, status))
        .exceptionally(
            error -> {
              if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
                problems.add(remote.name + ": " + Failure.describe(error));
              } else {
                confirmed.completeExceptionally(error);
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> acknowledged(Remote remote, Status status) {
    if (!status.current()) {
      throw Failure.unreachable("it has not caught up since its restart");
    }
    incarnations.put(remote, status.incarnation());
    if (confirmed.isDone() || incarnations.size() < Protocol.QUORUM) {
      return Futures.done();
    }
    return Round.run(
            List.copyOf(incarnations.keySet()),
            Remote.TIMEOUT,
            holder ->
                holder
                    .call(Protocol.PING, Done.DONE)
                    .thenApply(now -> Objects.equals(incarnations.get(holder), now.incarnation())),
            same -> isQuorum(same) ? 0 : Protocol.RECORDERS,
            QuorumWrite::isQuorum)
        .thenApply(
            round -> {
              if (isQuorum(round.answers())) {
                confirmed.complete(Done.DONE);
              }
              return Done.DONE;
            });
  }

  private static boolean isQuorum(List<Boolean> same) {
    return Collections.frequency(same, true) >= Protocol.QUORUM;
  }
}
