package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Protocol.Change;
import reprise.vault.Protocol.Changes;
import reprise.vault.Protocol.Copy;
import reprise.vault.Protocol.Cursor;
import reprise.vault.Protocol.Name;

/** Follows the peers' changes, and copies from them whatever this recorder lacks. */
final class Repair {
  /** How long a peer must be silent before the recorder settles for the other. */
  static final Duration PEER_GONE = Duration.ofSeconds(8);

  private static final Duration LONGEST_MISS = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration EAGER_POLL = Duration.ofMillis(50);
  private static final Duration RETRY_WANTED = Duration.ofSeconds(1);
  private static final int WANTED_AT_ONCE = 1024;
  private static final int COPIES_UNDER_WAY = 8;

  private final Env env;
  private final BlobStore store;
  private final Standing standing;
  private final List<Remote> peers;
  private final List<Follower> followers;
  private final Map<Name, CompletableFuture<Predicate<Remote>>> copying = new HashMap<>();
  private long copies;

  Repair(Env env, BlobStore store, Standing standing, List<Remote> peers) {
    this.env = env;
    this.store = store;
    this.standing = standing;
    this.peers = peers;
    followers = peers.stream().map(Follower::new).toList();
    env.metrics().counter("recorder_copied_blobs", "Blobs copied from peers", () -> copies);
  }

  void start() {
    Futures.every(env, RETRY_WANTED, store::retryDeletions);
    followers.forEach(follower -> forever(follower::step));
    forever(
        () ->
            Futures.forEach(
                    store.wanted(WANTED_AT_ONCE),
                    COPIES_UNDER_WAY,
                    name -> store.canWrite() ? copy(name) : Futures.done())
                .thenCompose(_ -> Futures.sleep(env, RETRY_WANTED)));
  }

  /** Tries once to copy a blob from a peer, and tells which peers answered. */
  CompletableFuture<Predicate<Remote>> copy(Name name) {
    CompletableFuture<Predicate<Remote>> underWay = copying.get(name);
    if (underWay != null) {
      return underWay;
    }
    CompletableFuture<Predicate<Remote>> copy =
        Round.search(peers, name, answers -> !answers.isEmpty())
            .thenCompose(round -> keep(name, round));
    copying.put(name, copy);
    copy.whenComplete((_, _) -> copying.remove(name));
    return copy;
  }

  private CompletableFuture<Predicate<Remote>> keep(Name name, Round<Copy> round) {
    List<Copy> answers = round.answers();
    if (answers.isEmpty() || !answers.getLast().holding().isGood()) {
      return completedFuture(round::heardFrom);
    }
    return store
        .put(name, answers.getLast().bytes(), true)
        .handle(
            (_, error) -> {
              if (error == null) {
                copies++;
              } else {
                store.want(name);
              }
              return _ -> true;
            });
  }

  private void forever(Supplier<CompletableFuture<?>> step) {
    Futures.detach(env, Futures.repeat(() -> step.get().thenApply(_ -> true)));
  }

  private void reconsider(Follower upToDate) {
    if (followers.stream().allMatch(follower -> follower.caughtUp)) {
      standing.becomeCurrent("it has all that its peers had");
      return;
    }
    for (Follower other : followers) {
      if (!other.caughtUp && other.isGone() && !standing.showsLoss()) {
        standing.becomeCurrent(
            other.peer.name + " is gone, and " + upToDate.peer.name + " knows of no loss here");
      }
    }
  }

  /** This recorder's place in one peer's changes. */
  private final class Follower {
    private final Remote peer;
    private Cursor cursor = new Cursor(0, 0);
    private long silentNanos;
    private boolean caughtUp;

    /** The peer's latest change when its incarnation was first heard. */
    private long goal;

    Follower(Remote peer) {
      this.peer = peer;
    }

    boolean isGone() {
      return silentNanos > PEER_GONE.toNanos();
    }

    CompletableFuture<?> step() {
      long start = env.nanoTime();
      return peer.call(Protocol.CHANGES, cursor)
          .thenCompose(this::follow)
          .exceptionallyCompose(
              error ->
                  Failure.unwrap(error) instanceof Failure
                      ? pause().whenComplete((_, _) -> missed(start))
                      : failedFuture(error));
    }

    /** One try counts for only so much, in case it was this recorder that stood still. */
    private void missed(long start) {
      silentNanos += Math.min(env.nanoTime() - start, LONGEST_MISS.toNanos());
    }

    private CompletableFuture<Done> follow(Changes page) {
      silentNanos = 0;
      standing.heard(peer.name, page.marks());
      if (page.next().incarnation() != cursor.incarnation()) {
        goal = page.end();
      }
      // The writer's own copy of the newest blobs is usually on its way here.
      boolean last = page.next().position() == page.end();
      return (last && caughtUp ? pause() : Futures.done())
          .thenCompose(_ -> Futures.forEach(page.changes(), COPIES_UNDER_WAY, this::apply))
          .thenApply(
              _ -> {
                cursor = page.next();
                if (cursor.position() >= goal) {
                  caughtUp = true;
                  reconsider(this);
                }
                return Done.DONE;
              });
    }

    private CompletableFuture<?> apply(Change change) {
      if (change.key() == null) {
        store.delete(change.folder());
        return Futures.done();
      }
      var name = new Name(change.folder(), change.key());
      if (store.isSettled(name)) {
        return Futures.done();
      }
      if (!store.canWrite()) {
        store.want(name);
        return Futures.done();
      }
      return copy(name)
          .thenAccept(
              answered -> {
                if (!answered.test(peer)) {
                  throw Failure.unreachable(peer.name + " stopped answering");
                }
                store.want(name);
              });
    }

    private CompletableFuture<Done> pause() {
      return Futures.sleep(env, standing.isCurrent() ? POLL : EAGER_POLL);
    }
  }
}
