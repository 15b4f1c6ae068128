package reprise.store.consensus;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Leader.Peer;
import reprise.store.consensus.Messages.Account;

/**
 * What a voter does first: it hears both others, and makes sure that all three logs are of one
 * history. A voter whose log is the odd one stops, and leaves its folder as it is.
 */
final class Meeting {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Env env;
  private final List<Peer> peers;
  private final Supplier<Account> self;
  private final Map<Peer, Account> heard = new LinkedHashMap<>();
  private final Map<Peer, Account> strangers = new LinkedHashMap<>();
  private final Map<Peer, String> mistakes = new LinkedHashMap<>();
  private final CompletableFuture<List<Account>> met = new CompletableFuture<>();

  Meeting(Env env, List<Peer> peers, Supplier<Account> self) {
    this.env = env;
    this.peers = peers;
    this.self = self;
  }

  /** Completes with the accounts of both others. */
  CompletableFuture<List<Account>> start() {
    peers.forEach(this::keepAsking);
    return met;
  }

  /** How another voter's cluster.toml differs, or nothing. */
  String mistake() {
    return met.isDone() ? "" : mistakes.values().stream().findFirst().orElse("");
  }

  /** What an operator must mend, or nothing. A voter that is only away is no obstacle. */
  String obstacle() {
    return strangers.isEmpty() ? mistake() : "one has a log of another history";
  }

  private void keepAsking(Peer peer) {
    if (!met.isDone()) {
      Futures.detach(
          env, ask(peer).thenRun(() -> env.schedule(Timeouts.TICK, () -> keepAsking(peer))));
    }
  }

  private CompletableFuture<Done> ask(Peer peer) {
    if (heard.containsKey(peer)) {
      return Futures.done();
    }
    return peer.control()
        .call(Messages.ACCOUNT, Done.DONE, TIMEOUT)
        .handle(
            (theirs, error) -> {
              mistakes.remove(peer);
              if (error != null && RpcServer.isMistakenIdentity(error)) {
                mistakes.put(peer, Failure.describe(error));
              } else if (error == null && !met.isDone()) {
                hear(peer, theirs);
              }
              return Done.DONE;
            });
  }

  /** A voter that lags fits both histories, but has voted in only one. */
  private boolean isOutvoted(Account own) {
    return strangers.size() == peers.size()
        || strangers.values().stream()
            .anyMatch(other -> heard.values().stream().anyMatch(it -> it.sidesWith(other, own)));
  }

  private void hear(Peer peer, Account theirs) {
    Account own = self.get();
    if (own.fits(theirs)) {
      strangers.remove(peer);
      heard.put(peer, theirs);
    } else {
      strangers.put(peer, theirs);
    }
    if (isOutvoted(own) || own.wasUndoneBy(theirs)) {
      Halt.node(
          env,
          "its log is of another history than the other voters', as from before the store was"
              + " started afresh or restored. If theirs is the one to keep, empty this node's"
              + " folder. See \"Backups\" in docs/internals/store.md");
    } else if (heard.size() == peers.size()) {
      List<Account> both = List.copyOf(heard.values());
      if (both.getFirst().fits(both.getLast())) {
        met.complete(both);
      } else {
        heard.clear();
      }
    }
  }
}
