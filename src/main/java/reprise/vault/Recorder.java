package reprise.vault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;
import reprise.vault.Protocol.Changes;
import reprise.vault.Protocol.Checked;
import reprise.vault.Protocol.Cursor;
import reprise.vault.Protocol.Holding;
import reprise.vault.Protocol.Listing;
import reprise.vault.Protocol.Name;
import reprise.vault.Protocol.Status;

/** A capture node. */
public final class Recorder {

  private static final int CHANGES_AT_ONCE = 4096;
  private static final int MAX_CHECKS = 64;
  private static final int READS_PER_CHECK = 2;

  private final BlobStore store;
  private final long incarnation;
  private final Peers peers;
  private final Repair repair;
  private int checks;

  private Recorder(Env env, Cluster cluster, Node node) {
    store = new BlobStore(env);
    incarnation = env.random().nextLong();
    List<Remote> others =
        Remote.all(env, cluster).stream().filter(peer -> !peer.name.equals(node.name())).toList();
    String members =
        cluster.nodes(Node.Role.RECORDER).stream()
            .map(it -> it.name() + " at " + it.control())
            .sorted()
            .collect(joining(", "));
    peers = new Peers(env, others, incarnation, members);
    repair = new Repair(env, store, peers);
  }

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    var recorder = new Recorder(env, cluster, node);
    control
        .answerAs(node.name())
        .on(Protocol.MEET, recorder.peers::receive)
        .answer(NodeStatus.JOINING, _ -> recorder.peers.joining())
        .answer(Protocol.PING, _ -> recorder.status())
        .on(Protocol.PUT, recorder.vouched(recorder::put))
        .answer(Protocol.DELETE, recorder.vouched(recorder::delete))
        .onLarge(
            Protocol.GET, get -> recorder.store.size(get.name()), recorder.vouched(recorder::get))
        .on(Protocol.KEYS, recorder.vouched(recorder::keys))
        .answer(Protocol.FOLDERS, recorder.vouched(recorder::folders))
        .on(Protocol.CHECK, recorder.vouched(recorder::check))
        .answer(Protocol.CHANGES, recorder::changes)
        .answer(
            Room.METHOD,
            _ ->
                new Room(
                    node.name(),
                    node.host(),
                    env.disk().freeBytes(),
                    recorder.store.inflow.perSecond(env.nanoTime())))
        .answer(NodeStatus.DETAIL, _ -> recorder.detail());
    return recorder
        .store
        .load()
        .thenCompose(_ -> recorder.peers.load(recorder.store.lastChange() > 0))
        .thenApply(
            done -> {
              recorder.repair.start();
              new Scrubber(env, recorder.store).start();
              return done;
            });
  }

  /** A disk that may be of another history is neither read nor changed. */
  private <Q, R> Function<Q, R> vouched(Function<Q, R> work) {
    return request -> {
      if (!peers.isVouchedFor()) {
        throw Failure.unreachable(detail());
      }
      return work.apply(request);
    };
  }

  private String detail() {
    if (!store.canWrite() || peers.isHeldUpByDisk() || repair.isHeldUpByDisk()) {
      return "cannot write to its disk";
    }
    Status status = status();
    if (status.current()) {
      return "";
    }
    return peers.obstacle().isEmpty() ? status.whyNotCurrent() : "waiting: " + peers.obstacle();
  }

  private Status status() {
    return new Status(incarnation, repair.awaited());
  }

  private CompletableFuture<Status> put(Protocol.Put put) {
    return Futures.all(
            put.blobs().stream()
                .map(
                    blob ->
                        store.put(new Name(put.folder(), blob.key()), blob.bytes(), put.durable()))
                .toList())
        .thenApply(_ -> status());
  }

  private Status delete(String folder) {
    if (!store.delete(folder)) {
      throw Failure.unreachable("cannot write to its disk");
    }
    return status();
  }

  private CompletableFuture<Protocol.Copy> get(Protocol.Get get) {
    List<String> awaited = repair.awaited();
    return store
        .read(get.name())
        .thenApply(
            read -> {
              byte[] asked = Protocol.part(read.bytes(), get.skip(), get.maxBytes());
              return new Protocol.Copy(awaited, read.holding(), asked);
            });
  }

  private CompletableFuture<Listing> keys(Name prefix) {
    String folder = prefix.folder();
    List<String> awaited = repair.awaited();
    return store
        .keys(folder, prefix.key())
        .thenApply(
            keys ->
                new Listing(awaited, keys, store.isDeleted(folder) ? List.of(folder) : List.of()));
  }

  private Listing folders(String prefix) {
    return new Listing(repair.awaited(), store.folders(prefix), store.deletedFolders(prefix));
  }

  private CompletableFuture<Checked> check(Protocol.Check check) {
    if (checks >= MAX_CHECKS) {
      throw Failure.unreachable("its disk is too far behind");
    }
    checks++;
    List<String> awaited = repair.awaited();
    var holdings = new HashMap<String, Holding>();
    return Futures.forEach(
            check.keys(),
            READS_PER_CHECK,
            key ->
                checkOne(new Name(check.folder(), key))
                    .thenAccept(found -> holdings.put(key, found)))
        .whenComplete((_, _) -> checks--)
        .thenApply(
            _ ->
                new Checked(
                    awaited,
                    check.keys().stream().map(key -> requireNonNull(holdings.get(key))).toList()));
  }

  private CompletableFuture<Holding> checkOne(Name name) {
    return store
        .check(name)
        .thenCompose(
            read ->
                read.holding() == Holding.GOOD || read.holding() == Holding.DELETED
                    ? completedFuture(read.holding())
                    : repair
                        .copy(name)
                        .thenCompose(_ -> store.read(name))
                        .thenApply(
                            again ->
                                again.holding().isGood() ? Holding.REPAIRED : again.holding()));
  }

  private Changes changes(Cursor cursor) {
    long after = cursor.incarnation() == incarnation ? cursor.position() : 0;
    var page = store.changesAfter(after).entrySet().stream().limit(CHANGES_AT_ONCE).toList();
    long next = page.size() < CHANGES_AT_ONCE ? store.lastChange() : page.getLast().getKey();
    return new Changes(
        page.stream().map(Map.Entry::getValue).toList(),
        new Cursor(incarnation, next),
        store.lastChange());
  }
}
