package reprise.postgres.capture.roster;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.gateway.FrontDoor;
import reprise.gateway.Incarnation;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.changes.wal.ServingNotice;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.proxy.Proxy;
import reprise.postgres.state.describe.End;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Agreement;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * Stands in front of a production gateway's proxy, and leaves word of its life in {@link
 * GatewayIncarnations}. It tries {@link Joining} a capture that began before it. Otherwise its
 * first request is that capture's gap.
 *
 * <p>After a drain that word is all that a stop has, so clients wait for it. They do so too if the
 * gateway's folder is new or a copy, as it may have been drained. After any other end the unsealed
 * stream is a gap already, and they go on without it. A disk that was rolled back looks the same,
 * so the word is then owed, by later lives too. Meanwhile it goes to the peers and to the server.
 */
public final class Enrolment implements FrontDoor.Service {
  /** Answers whether the life has had a request of which it has yet to leave word. */
  static final Method<Done, Boolean> UNREPORTED =
      Method.of("postgres.unreported", Codec.DONE, Codec.json(Boolean.class));

  /** From another gateway: it has served for that many nanoseconds, and has not left word. */
  private static final Method<Long, Done> SERVING_UNRECORDED =
      Method.of("postgres.serving-unrecorded", Codec.json(Long.class));

  /** No request goes on without word sooner than this. */
  static final Duration BRIEFLY = Duration.ofSeconds(1);

  private static final String STATE = "life";

  /** There while the recorders know of a life of this gateway that has not been drained. */
  private static final String KNOWN = STATE + "/known";

  /** There from a request that went on without word, until some life has left it. */
  private static final String OWED = "word-owed";

  private static final String UNCLEARED =
      "this gateway is new or was drained, and serves once it reaches two recorders";

  private static final Duration FOR_PEERS = Duration.ofMillis(250);
  private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(5);
  private static final Duration TO_JOIN = Duration.ofSeconds(5);
  private static final Duration IF_UNKNOWN = Duration.ofSeconds(15);

  private final Env env;
  private final GatewayIncarnations lives;
  private final GatewayIncarnations.Life life;
  private final ServerUrl url;
  private final Proxy proxy;
  private final Joining joining;
  private final Supplier<List<RpcClient>> peers;

  /** The folders of the captures that began before this life. */
  private final CompletableFuture<List<String>> earlier;

  /** Completes once requests need not wait any more. */
  private final CompletableFuture<Done> cleared = new CompletableFuture<>();

  private @Nullable CompletableFuture<Done> word;

  /** Whether a client who names another database than the URL's may reach the captured one. */
  private volatile boolean anyName;

  private boolean known;
  private boolean retiring;
  private boolean owed;

  public Enrolment(
      Env env,
      Vault vault,
      Node node,
      Incarnation incarnation,
      RpcServer control,
      Proxy proxy,
      Supplier<List<RpcClient>> peers,
      ServerUrl url) {
    this.env = env;
    this.url = url;
    this.proxy = proxy;
    this.peers = peers;
    lives = new GatewayIncarnations(vault);
    life = new GatewayIncarnations.Life(incarnation.name(), node.control());
    joining = new Joining(env, vault, url, life, proxy, peers);
    List<String> files = env.disk().list(STATE).stream().map(name -> STATE + "/" + name).toList();
    known = files.contains(KNOWN) && files.contains(stamp());
    earlier =
        persist(
            () ->
                lives
                    .announce(life)
                    .thenCompose(_ -> new Captures(env, vault).openFolders())
                    .thenCompose(this::compareNames));
    Futures.detach(
        env,
        earlier.thenAccept(
            folders -> {
              if (folders.isEmpty()) {
                clear();
              }
              folders.forEach(joining::getReady);
            }));
    new PeerWatch(env, lives, proxy, peers).begin(life, earlier, control);
    proxy.requireClearance(
        cleared::isDone, () -> anyName, () -> new OffLoop(env).start(this::leaveWord));
    control
        .answer(Incarnation.METHOD, _ -> incarnation.name())
        .answer(SERVING_UNRECORDED, this::hearOfUnrecorded)
        .answer(UNREPORTED, _ -> word != null && !Futures.succeeded(word));
    if (env.disk().list("").contains(OWED)) {
      beginWord(earlier);
    }
  }

  @Override
  public void admit(FrontDoor.Client client) {
    if (known || earlier.isDone() || proxy.isRecording()) {
      proxy.admit(client);
    } else {
      new Waiting(client).start();
    }
  }

  private CompletableFuture<List<String>> compareNames(List<String> folders) {
    return joining
        .mayNameAnother(folders)
        .thenApply(
            may -> {
              anyName = may;
              return folders;
            });
  }

  private CompletableFuture<Done> leaveWord() {
    if (word == null) {
      beginWord(
          earlier.thenCompose(
              folders ->
                  Futures.forEach(folders, 1, joining::attempt)
                      .thenCompose(_ -> stillOpen(folders))));
    }
    // One capture records at a time.
    if (proxy.isRecording()) {
      clear();
    }
    CompletableFuture<Done> mine = cleared.copy();
    env.schedule(IF_UNKNOWN, () -> mine.completeExceptionally(Failure.failed(UNCLEARED)));
    return mine;
  }

  /** A window that has ended before this life's first request lacks nothing of it. */
  private CompletableFuture<List<String>> stillOpen(List<String> folders) {
    if (proxy.isRecording()) {
      return CompletableFuture.completedFuture(folders);
    }
    var open = new ArrayList<>(folders);
    return Futures.forEach(
            folders,
            1,
            folder ->
                Agreement.chosen(lives.vault(), folder, End.KEY)
                    .handle(
                        (end, error) -> {
                          if (error == null && end.isPresent() && !owed) {
                            open.remove(folder);
                          }
                          return Done.DONE;
                        }))
        .thenApply(_ -> open);
  }

  private void beginWord(CompletableFuture<List<String>> missed) {
    word =
        missed
            .thenCompose(
                folders ->
                    Futures.forEach(folders, 1, it -> persist(() -> lives.markLate(it, life))))
            .thenApply(
                done -> {
                  noteOwed(false);
                  return done;
                });
    Futures.detach(env, word.thenRun(this::clear));
    if (known) {
      env.schedule(earlier.isDone() ? TO_JOIN : BRIEFLY, this::goOnWithoutWord);
    }
  }

  private void goOnWithoutWord() {
    if (!cleared.isDone()) {
      noteOwed(true);
      joining.noteServing();
      Futures.detach(
          env,
          atMost(FOR_PEERS, keepTellingPeers(env.nanoTime()))
              .runAfterBoth(atMost(BRIEFLY, keepTellingTheServer()), this::clear));
    }
  }

  private CompletableFuture<Done> atMost(Duration wait, CompletableFuture<Done> work) {
    return work.applyToEither(Futures.sleep(env, wait), done -> done);
  }

  private boolean owesWord() {
    return !proxy.isRecording() && (word == null || !Futures.succeeded(word));
  }

  /** It repeats itself, since a capture may yet start that does not know of this gateway. */
  private CompletableFuture<Done> keepTellingTheServer() {
    if (!owesWord()) {
      return Futures.done();
    }
    return env.offload(
            () -> {
              try (var database = new Database(url)) {
                ServingNotice.write(database, life.name());
                return Done.DONE;
              }
            })
        .handle(
            (_, error) -> {
              env.schedule(
                  error == null ? BETWEEN_NOTICES : BRIEFLY,
                  () -> Futures.detach(env, keepTellingTheServer()));
              return Done.DONE;
            });
  }

  /** One that records can mark the gap, should this life end before it has left word. */
  private CompletableFuture<Done> keepTellingPeers(long servingSince) {
    if (!owesWord()) {
      return Futures.done();
    }
    env.schedule(BRIEFLY, () -> Futures.detach(env, keepTellingPeers(servingSince)));
    long nanos = env.nanoTime() - servingSince;
    return Futures.all(
            peers.get().stream()
                .map(
                    peer ->
                        peer.call(SERVING_UNRECORDED, nanos, BRIEFLY).exceptionally(_ -> Done.DONE))
                .toList())
        .thenApply(_ -> Done.DONE);
  }

  private Done hearOfUnrecorded(long nanos) {
    proxy.servedElsewhere(
        Instant.EPOCH.plus(env.wallMicros(), ChronoUnit.MICROS).minusNanos(nanos));
    return Done.DONE;
  }

  /** A full disk must not keep production's clients out. */
  private static void tryToChange(String file, Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException error) {
      LoggerFactory.getLogger(Enrolment.class)
          .warn("cannot change {}: {}", file, Failure.describe(error));
    }
  }

  private void noteOwed(boolean now) {
    owed = now;
    tryToChange(OWED, now ? () -> env.disk().open(OWED).close() : () -> env.disk().delete(OWED));
  }

  @Override
  public CompletableFuture<Done> cancel(Startup.Cancel request) {
    return proxy.cancel(request);
  }

  @Override
  public CompletableFuture<Done> retire() {
    retiring = true;
    joining.giveUp();
    if (known) {
      known = false;
      env.disk().delete(STATE);
    }
    return (word == null ? Futures.done() : word)
        .thenCompose(_ -> Refusals.orElse(proxy.retire(), Done.DONE))
        .thenCompose(_ -> atMost(BRIEFLY, endLives()));
  }

  @Override
  public boolean isRecording() {
    return proxy.isRecording();
  }

  /** It only spares a start the question whether they still run. */
  private CompletableFuture<Done> endLives() {
    String gateway = Incarnation.gatewayOf(life.name());
    return lives
        .current()
        .thenCompose(
            all ->
                Futures.forEach(
                    all.stream()
                        .filter(it -> Incarnation.gatewayOf(it.name()).equals(gateway))
                        .toList(),
                    4,
                    lives::end))
        .exceptionally(_ -> Done.DONE);
  }

  private void clear() {
    if (!known && !retiring) {
      known = true;
      // Without these files, the next life waits for the recorders.
      tryToChange(
          STATE,
          () -> {
            env.disk().delete(STATE);
            env.disk().open(KNOWN).close();
            env.disk().open(stamp()).close();
          });
    }
    cleared.complete(Done.DONE);
  }

  /** Names a file that tells {@link #KNOWN} from a backup's copy of it. */
  private String stamp() {
    return KNOWN + "-" + env.disk().created(KNOWN).toEpochMilli();
  }

  /** No failure of the recorders may stop a gateway. */
  private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> work) {
    var result = new CompletableFuture<T>();
    Futures.detach(
        env,
        Futures.repeat(
            () ->
                work.get()
                    .thenApply(value -> !result.complete(value))
                    .exceptionallyCompose(_ -> Futures.sleep(env, BRIEFLY).thenApply(_ -> true))));
    return result;
  }

  /** A client until the gateway has reached the recorders. */
  private final class Waiting implements Wire.Handler {
    private final FrontDoor.Client client;
    private boolean over;

    Waiting(FrontDoor.Client client) {
      this.client = client;
    }

    void start() {
      client.wire().handTo(this);
      client.wire().pause();
      env.schedule(IF_UNKNOWN, () -> end(this::turnAway));
      Futures.detach(env, earlier.thenRun(() -> end(() -> proxy.admit(client))));
    }

    private void turnAway() {
      client.wire().send(Backend.Report.fatal("57P03", UNCLEARED));
      client.wire().close();
      client.ended().run();
    }

    private void end(Runnable how) {
      if (!over) {
        over = true;
        how.run();
      }
    }

    @Override
    public void message(Frame frame) {}

    @Override
    public void violated(String why) {}

    @Override
    public void closed() {
      end(client.ended());
    }
  }
}
