package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
 * Makes a write durable on two recorders that have caught up.
 *
 * <p>Two acknowledgements are not enough. The first sender may have lost its disk since, and caught
 * up from a peer that did not have the write yet. So both must then answer a ping as the same
 * incarnations. Any later restart finds the write on the other.
 */
final class QuorumWrite<Q> {
  /** A recorder that is further behind is left to copy from its peers. */
  private static final long MAX_LAGGING_BYTES = 32 << 20;

  private final List<Remote> remotes;
  private final Method<Q, Status> method;
  private final Q request;
  private final int bytes;

  /** The incarnation of each recorder that has synced the write. */
  private final Map<Remote, Long> holders = new HashMap<>();

  QuorumWrite(List<Remote> remotes, Method<Q, Status> method, Q request, int bytes) {
    this.remotes = remotes;
    this.method = method;
    this.request = request;
    this.bytes = bytes;
  }

  /** One try. A later one does not send the write again to a recorder that has it. */
  CompletableFuture<Done> attempt() {
    var attempt = new Attempt();
    Futures.all(remotes.stream().map(attempt::send).toList())
        .whenComplete(
            (_, error) ->
                attempt.confirmed.completeExceptionally(
                    error != null ? error : Round.tooFew(attempt.problems)));
    return attempt.confirmed;
  }

  private CompletableFuture<Status> write(Remote remote) {
    if (holders.containsKey(remote)) {
      return remote
          .call(Protocol.PING, Done.DONE)
          .thenCompose(
              status -> stillHolds(remote, status) ? completedFuture(status) : transmit(remote));
    }
    return transmit(remote);
  }

  private CompletableFuture<Status> transmit(Remote remote) {
    return remote.laggingBytes > MAX_LAGGING_BYTES
        ? failedFuture(Failure.unreachable("it is too far behind"))
        : remote.call(method, request);
  }

  private boolean stillHolds(Remote remote, Status now) {
    return Objects.equals(holders.get(remote), now.incarnation());
  }

  private static boolean isQuorum(List<Boolean> same) {
    return Collections.frequency(same, true) >= Protocol.QUORUM;
  }

  private final class Attempt {
    final CompletableFuture<Done> confirmed = new CompletableFuture<>();
    final List<String> problems = new ArrayList<>();
    private final List<Remote> counted = new ArrayList<>();

    CompletableFuture<Done> send(Remote remote) {
      CompletableFuture<Status> call = write(remote);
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
      holders.put(remote, status.incarnation());
      if (!status.current()) {
        throw Failure.unreachable(status.whyNotCurrent());
      }
      counted.add(remote);
      if (confirmed.isDone() || counted.size() < Protocol.QUORUM) {
        return Futures.done();
      }
      return Round.run(
              List.copyOf(counted),
              Remote.TIMEOUT,
              holder ->
                  holder.call(Protocol.PING, Done.DONE).thenApply(now -> stillHolds(holder, now)),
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
  }
}
