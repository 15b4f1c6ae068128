package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Protocol.Change;
import reprise.vault.Protocol.Changes;
import reprise.vault.Protocol.Copy;
import reprise.vault.Protocol.Cursor;
import reprise.vault.Protocol.Name;

/**
 * Follows the peers' changes, and copies from them whatever this recorder lacks.
 *
 * <p>Any start may be on an old disk, which looks healthy from inside. Whatever the recorder once
 * confirmed is on one of its peers, so it is current once it has copied from both, and no sooner.
 */
final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration EAGER_POLL = Duration.ofMillis(50);
  private static final Duration RETRY_WANTED = Duration.ofSeconds(1);
  private static final int WANTED_AT_ONCE = 1024;
  private static final int COPIES_UNDER_WAY = 8;

  private final Env env;
  private final BlobStore store;
  private final Peers peers;
  private final List<Follower> followers;
  private final Map<Name, CompletableFuture<Predicate<Remote>>> copying = new HashMap<>();

  /** Blobs that a peer has, and that the disk did not take. */
  private final Set<Name> unstored = new HashSet<>();

  private List<String> awaited;
  private long copies;

  Repair(Env env, BlobStore store, Peers peers) {
    this.env = env;
    this.store = store;
    this.peers = peers;
    followers = peers.all.stream().map(Follower::new).toList();
    awaited = peers.all.stream().map(peer -> peer.name).toList();
    env.metrics()
        .gauge(
            "recorder_current",
            "1 once it has caught up",
            () -> awaited.isEmpty() && !isHeldUpByDisk() ? 1 : 0);
    env.metrics().counter("recorder_copied_blobs", "Blobs copied from peers", () -> copies);
  }

  void start() {
    Futures.every(env, RETRY_WANTED, store::retryDeletions);
    Futures.every(env, RETRY_WANTED, () -> unstored.removeIf(store::isSettled));
    followers.forEach(follower -> forever(follower::step));
    forever(
        () ->
            Futures.forEach(
                    store.wanted(WANTED_AT_ONCE),
                    COPIES_UNDER_WAY,
                    name -> store.canWrite() ? copy(name) : Futures.done())
                .thenCompose(_ -> Futures.sleep(env, RETRY_WANTED)));
  }

  /** The peers that it has yet to copy from since it started. */
  List<String> awaited() {
    return awaited;
  }

  /** It then knows of all its peers' blobs, but is no copy of some. */
  boolean isHeldUpByDisk() {
    return !unstored.isEmpty();
  }

  /** Tries once to copy a blob from a peer, and tells which peers answered. */
  CompletableFuture<Predicate<Remote>> copy(Name name) {
    CompletableFuture<Predicate<Remote>> underWay = copying.get(name);
    if (underWay != null) {
      return underWay;
    }
    CompletableFuture<Predicate<Remote>> copy =
        Round.search(peers.all, Protocol.Get.whole(name), answers -> !answers.isEmpty())
            .thenCompose(round -> keep(name, round));
    copying.put(name, copy);
    copy.whenComplete((_, _) -> copying.remove(name));
    return copy;
  }

  private CompletableFuture<Predicate<Remote>> keep(Name name, Round<Copy> round) {
    List<Copy> answers = round.answers();
    if (answers.isEmpty() || !answers.getLast().holding().isGood()) {
      if (answers.size() == peers.all.size()) {
        unstored.remove(name);
      }
      return completedFuture(round::heardFrom);
    }
    return store
        .put(name, answers.getLast().bytes(), true)
        .handle(
            (_, error) -> {
              if (error == null) {
                copies++;
                unstored.remove(name);
              } else {
                putOff(name);
              }
              return _ -> true;
            });
  }

  private void putOff(Name name) {
    store.want(name);
    if (!store.canWrite()) {
      unstored.add(name);
    }
  }

  private void forever(Supplier<CompletableFuture<?>> step) {
    Futures.detach(env, Futures.repeat(() -> step.get().thenApply(_ -> true)));
  }

  /** This recorder's place in one peer's changes. */
  private final class Follower {
    private final Remote peer;
    private Cursor cursor = new Cursor(0, 0);

    /** The peer's latest change when its incarnation was first heard. */
    private long goal;

    Follower(Remote peer) {
      this.peer = peer;
    }

    CompletableFuture<?> step() {
      return peer.call(Protocol.CHANGES, cursor)
          .thenCompose(
              page ->
                  peers.hasMet(peer, page.next().incarnation()) ? follow(page) : peers.meet(peer))
          .exceptionallyCompose(
              error -> Failure.unwrap(error) instanceof Failure ? pause() : failedFuture(error));
    }

    private CompletableFuture<Done> follow(Changes page) {
      if (page.next().incarnation() != cursor.incarnation()) {
        goal = page.end();
      }
      // The writer's own copy of the newest blobs is usually on its way here.
      boolean last = page.next().position() == page.end();
      return (last && !awaited.contains(peer.name) ? pause() : Futures.done())
          .thenCompose(_ -> Futures.forEach(page.changes(), COPIES_UNDER_WAY, this::apply))
          .thenApply(
              _ -> {
                cursor = page.next();
                if (cursor.position() >= goal && awaited.contains(peer.name)) {
                  LOG.info("caught up with {}", peer.name);
                  awaited = awaited.stream().filter(name -> !name.equals(peer.name)).toList();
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
        putOff(name);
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
      return Futures.sleep(env, awaited.isEmpty() ? POLL : EAGER_POLL);
    }
  }
}
