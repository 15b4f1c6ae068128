package reprise.postgres.changes.logical;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Lease;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.Ping;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * One gateway's part in a capture's replication slot. One gateway reads it, and the others stand
 * by. When the reader's connection ends, any of them copies the {@link SlotGuard}'s spare, and
 * reads on from the last {@link Bookmark}.
 *
 * <p>The reader gives the slot up as soon as it could harm the server. If it stands still, the
 * guard and the server's timeouts do so.
 */
public final class Slot {
  private static final Logger LOG = LoggerFactory.getLogger(Slot.class);

  /** All that a gateway can tell which was not reading. */
  static final String GONE = "the server dropped the slot before a gateway read on";

  private static final String FIRST_KEYS = "rows/keys";
  private static final Codec<RowKeys> KEYS = Codec.json(RowKeys.class);
  private static final int MOST_VAIN_TRIES = 5;
  private static final Duration FOR_THE_SERVER = Duration.ofSeconds(45);
  private static final Duration LOOK = Duration.ofSeconds(1);
  private static final Duration HASTY_LOOK = Duration.ofMillis(100);
  private static final Duration FOR_THE_RECORDERS = Duration.ofSeconds(30);
  private static final Duration TO_CATCH_UP = Duration.ofMinutes(10);
  private static final String SILENCE = "30s";

  /** A server that shuts down waits this long for a gateway that stands still. */
  static final Duration FOR_A_REPLY = Duration.ofSeconds(6);

  /** An ID stays in use after its commit is logged, as while that waits for a standby. */
  private static final String MAY_BE_COMMITTING =
      """
      SELECT backend_xid FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xid IS NOT NULL
        AND backend_type IS DISTINCT FROM 'autovacuum worker'
        AND (state ^@ 'idle' OR query_start > ?::timestamptz) IS NOT TRUE
      UNION ALL SELECT transaction FROM pg_prepared_xacts WHERE database = current_database()
      """;

  private static final Duration POLL = Duration.ofMillis(10);

  /** Completes with nothing once the changes are being recorded, or else with why they are not. */
  final CompletableFuture<String> begun = new CompletableFuture<>();

  final CompletableFuture<RowLog.Seal> sealed = new CompletableFuture<>();

  private final OffLoop main;
  private final OffLoop own;
  private final ServerUrl url;
  private final Vault vault;
  private final String folder;
  private final Lease lease;
  private final SuspectCommitFinder suspectFinder;
  private final Duration forAReply;
  private final Supplier<CompletableFuture<Boolean>> readElsewhere;
  private volatile @Nullable Thread thread;
  private volatile boolean sealing;
  private volatile boolean spared;
  private volatile Lag lag = Lag.NONE;

  /** When it last read and heard from the server. */
  private volatile long readAt = System.nanoTime() - FOR_A_REPLY.toNanos();

  private final SettledPosition settled = new SettledPosition();
  private final SlotGuard guard = new SlotGuard();
  private final SecondSpare secondSpare = new SecondSpare();
  private final RestartPoints restartPoints = new RestartPoints();
  private String whyLost = GONE;
  private long triedFrom = -1;
  private int vainTries;
  private CompletableFuture<Boolean> shuttingDown = CompletableFuture.completedFuture(false);

  /**
   * In bytes of WAL: what the reader has yet to get, what the slot holds back, and the limit of
   * that.
   */
  record Lag(long unread, long held, long limit) {
    static final Lag NONE = new Lag(0, 0, 0);
  }

  /**
   * @param main the vault's loop
   * @param own the stream's loop
   * @param readElsewhere asks the other gateways, on the vault's loop
   * @param forAReply how long the server waits for a word from the stream's loop
   */
  Slot(
      Env main,
      Env own,
      ServerUrl url,
      Vault vault,
      String folder,
      SuspectCommitFinder suspectFinder,
      Supplier<CompletableFuture<Boolean>> readElsewhere,
      Duration forAReply) {
    this.suspectFinder = suspectFinder;
    this.readElsewhere = readElsewhere;
    this.forAReply = forAReply;
    this.main = new OffLoop(main);
    this.own = new OffLoop(own);
    this.url = url.withApplication(ServerUrl.applicationOf(folder) + "rows");
    this.vault = vault;
    this.folder = folder;
    lease = new Lease(main, vault, folder);
  }

  /** Makes the slot. {@code patience} is for the transactions that are writing to end. */
  Slot make(Duration patience) {
    return start(() -> readFirst(patience).orElseGet(this::readOn));
  }

  /** For a slot that another gateway, or an earlier life of this one, has made. */
  Slot standBy() {
    begun.complete("");
    return start(this::readOn);
  }

  /** Ends the recording once it has all that has committed by now. */
  void seal() {
    if (!sealing) {
      sealing = true;
      LockSupport.unpark(thread);
    }
  }

  boolean isReading() {
    return !sealed.isDone() && System.nanoTime() - readAt < FOR_A_REPLY.toNanos() / 2;
  }

  Lag lag() {
    return isReading() ? lag : Lag.NONE;
  }

  /** Whether another gateway could read on, as far as the reader has seen. */
  boolean hasSpare() {
    return spared;
  }

  private Slot start(Supplier<RowLog.Seal> work) {
    thread = Thread.ofPlatform().daemon().name("slot").start(() -> run(work));
    return this;
  }

  private void run(Supplier<RowLog.Seal> work) {
    RowLog.Seal seal;
    try {
      seal = work.get();
    } catch (RuntimeException error) {
      seal = RowLog.Seal.lost(describe(error));
    }
    secondSpare.drop();
    try (SlotCatalog server = connect()) {
      server.dismissGuard();
    } catch (RuntimeException error) {
      LOG.warn("the slot's guard is left to end by itself: {}", describe(error));
    }
    if (!seal.lost().isEmpty()) {
      String complaint = guard.complaint();
      seal = complaint.isEmpty() ? seal : RowLog.Seal.lost(complaint);
      LOG.warn("row changes are not recorded: {}", seal.lost());
    }
    begun.complete(seal.lost());
    sealed.complete(seal);
  }

  private SlotCatalog connect() {
    return new SlotCatalog(new Database(url), folder);
  }

  /** Empty if the stream was lost after it had begun. */
  private Optional<RowLog.Seal> readFirst(Duration patience) {
    try (SlotCatalog server = connect()) {
      requireSafety(server);
      Subscription stream = subscribe(server, "", Bookmark.FIRST, patience);
      try {
        awaitWriters(server, stream, patience);
        RowKeys keys = RowKeys.read(server.database());
        main.put(vault, GatewayControl.rawFolder(folder), FIRST_KEYS, KEYS.encode(keys));
        spared = server.awaitSpare();
        server.holding().ifPresent(it -> secondSpare.keep(server, it));
        suspectFinder.keys = keys;
        readAt = System.nanoTime();
        begun.complete("");
        return Optional.of(read(server, stream, keys));
      } finally {
        leave(stream);
      }
    } catch (Failure failure) {
      if (!begun.isDone()) {
        throw failure;
      }
      noteLoss(failure);
      return Optional.empty();
    }
  }

  /** The server waits for those that are open, and then for those that have begun meanwhile. */
  private void awaitWriters(SlotCatalog server, Subscription stream, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      boolean streams;
      do {
        guard.keep(server, stream.sender);
        streams = within(stream.streaming, LOOK);
        if (!streams) {
          requireCapture();
        }
      } while (!streams && System.nanoTime() - deadline < 0);
      if (!streams || !awaitEarlierCommits(server.database(), deadline)) {
        throw new Forfeit(
            "transactions that had written stayed open for %d s, which is all that --wait allows"
                .formatted(patience.toSeconds()));
      }
    } catch (Forfeit forfeit) {
      server.terminateSender();
      throw forfeit;
    }
  }

  /** Reads whenever no other gateway does, until one of them has reached the end. */
  private RowLog.Seal readOn() {
    for (long answered = System.nanoTime(); ; LockSupport.parkNanos(LOOK.toNanos())) {
      requireCapture();
      try {
        Optional<RowLog.Seal> seal = main.call(readElsewhere) ? Optional.empty() : takeOver();
        if (seal.isPresent()) {
          return seal.get();
        }
        answered = System.nanoTime();
      } catch (Failure failure) {
        noteLoss(failure);
        long failing = Math.min(System.nanoTime() - answered, System.nanoTime() - readAt);
        if (sealing && failing > FOR_THE_SERVER.toNanos()) {
          throw failure;
        }
      }
    }
  }

  /** Empty while the server has another reader. */
  private Optional<RowLog.Seal> takeOver() {
    try (SlotCatalog server = connect()) {
      if (server.isRead()) {
        return Optional.empty();
      }
      // In this order, the bookmark cannot be behind the spare.
      Optional<SlotCatalog.Spare> spare = server.spare();
      Bookmark from = Bookmark.latest(main, vault, folder);
      if (from.seal().isPresent()) {
        return from.seal();
      }
      if (spare.isEmpty() || (from.position() == triedFrom && vainTries == MOST_VAIN_TRIES)) {
        throw new Forfeit(whyLost);
      }
      if (!from.equals(Bookmark.FIRST) && from.position() < spare.get().position()) {
        throw new Forfeit(Bookmark.LOST);
      }
      requireSafety(server);
      RowKeys keys = firstKeys(main, vault, folder);
      suspectFinder.keys = keys;
      String reader = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
      Subscription stream =
          subscribe(server, spare.get().name(), from.takenOverBy(reader), FOR_THE_SERVER);
      try {
        if (!within(stream.streaming, FOR_THE_SERVER)) {
          throw Failure.failed("the server did not begin the stream");
        }
        LOG.info("reading the row changes on from part {}", from.parts());
        vainTries = from.position() == triedFrom ? vainTries + 1 : 1;
        triedFrom = from.position();
        return Optional.of(read(server, stream, keys));
      } finally {
        leave(stream);
      }
    }
  }

  static RowKeys firstKeys(OffLoop loop, Vault vault, String folder) {
    return KEYS.decode(loop.require(vault, GatewayControl.rawFolder(folder), FIRST_KEYS));
  }

  private Subscription subscribe(
      SlotCatalog server, String spare, Bookmark from, Duration patience) {
    Map<String, String> settings = settings(server.database(), patience);
    var writer = new PartWriter(own.env(), folder, from, this::store);
    Subscription stream =
        own.call(
            () ->
                new Login(own.env(), url)
                    .open(url.database(), settings)
                    .thenApply(
                        it ->
                            new Subscription(
                                own.env(), it, server.name(), spare, suspectFinder, writer))
                    .exceptionally(
                        error -> {
                          throw Failure.failed(Failure.describe(error));
                        }));
    stream.ended.whenComplete((_, _) -> LockSupport.unpark(thread));
    return stream;
  }

  private void leave(Subscription stream) {
    own.env().execute(() -> stream.lose("it was given up"));
  }

  private RowLog.Seal read(SlotCatalog server, Subscription stream, RowKeys keys) {
    Database database = server.database();
    server.endIfIdle();
    while (!sealing && !stream.ended.isDone()) {
      look(server, stream);
      requireCapture();
      // A wait for a future may have used up the wake-up.
      if (!sealing) {
        LockSupport.parkNanos((restartPoints.isUrgent() ? HASTY_LOOK : LOOK).toNanos());
      }
    }
    if (stream.ended.isDone()) {
      OffLoop.await(stream.ended);
    }
    long goal = database.currentLsn();
    database.flushLog();
    own.env().execute(() -> stream.endAt(goal));
    for (long began = System.nanoTime(); !within(stream.ended, LOOK); ) {
      if (System.nanoTime() - began > TO_CATCH_UP.toNanos()) {
        throw new Forfeit("the server's decoding was too far behind");
      }
      look(server, stream);
    }
    Bookmark last = OffLoop.await(stream.ended).asLast(keys.and(RowKeys.read(database)));
    OffLoop.await(store(GatewayControl.rawFolder(folder), last.key(), Bookmark.CODEC.encode(last)));
    return last.seal().orElseThrow();
  }

  private void noteLoss(Failure failure) {
    if (!describe(failure).equals(whyLost)) {
      whyLost = describe(failure);
      LOG.warn("this gateway does not read the row changes for now: {}", whyLost);
    }
  }

  private static String describe(RuntimeException error) {
    return error instanceof Forfeit ? String.valueOf(error.getMessage()) : Failure.describe(error);
  }

  /**
   * Waits until snapshots see each commit that is logged by now, such as those that a new stream
   * lacks.
   */
  public static boolean awaitEarlierCommits(Database database, long deadline) {
    String now = database.text("SELECT now()");
    var committing = new HashSet<>(database.column(MAY_BE_COMMITTING, now));
    while (!committing.isEmpty() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
      committing.retainAll(database.column(MAY_BE_COMMITTING, now));
    }
    return committing.isEmpty();
  }

  private void look(SlotCatalog server, Subscription stream) {
    giveWayToAShutdown(server, stream);
    guard.keep(server, stream.sender);
    requireSafety(server);
    long logged = stream.bookmarked;
    long position = settled.advance(logged, server.database().column(SettledPosition.COMMITTING));
    own.env().execute(() -> stream.release(position));
    server.holding().ifPresent(it -> tend(server, stream, it));
    spared = server.spare().isPresent();
    readAt = System.nanoTime();
  }

  private void tend(SlotCatalog server, Subscription stream, SlotCatalog.Holding slot) {
    long unread = Math.max(0, slot.end() - stream.reached());
    lag = new Lag(unread, slot.bytes(), slot.limit());
    // A reader that has caught up has not tried in vain, even if nothing was written.
    vainTries = unread == 0 ? 0 : vainTries;
    secondSpare.keep(server, slot);
    restartPoints.askIfDue(server, slot);
    if (restartPoints.isUrgent()) {
      own.env().execute(stream::bookmark);
    }
  }

  /** A smart shutdown waits for every session, and tells only new ones. */
  private void giveWayToAShutdown(SlotCatalog server, Subscription stream) {
    if (shuttingDown.getNow(false)) {
      leave(stream);
      secondSpare.drop();
      server.dismissGuard();
      throw new Forfeit("the server was shut down");
    }
    if (shuttingDown.isDone() && !server.hasClients()) {
      shuttingDown = own.start(() -> Ping.isRejected(own.env(), url, stream.wire));
    }
  }

  private static void requireSafety(SlotCatalog server) {
    Optional<String> danger = server.danger();
    if (danger.isPresent()) {
      throw new Forfeit(danger.get());
    }
  }

  /** Each reason why a new one would not be made, with its fix. */
  public static List<List<String>> obstacles(Database database) {
    return database.rows(SlotCatalog.UNSAFE, "-", "");
  }

  /** Recorders that are away say nothing about it. */
  private void requireCapture() {
    if (!OffLoop.await(
        main.start(lease::holds)
            .exceptionally(error -> !Failure.is(Failure.Kind.REFUSED, error))
            .completeOnTimeout(true, LOOK.toMillis(), TimeUnit.MILLISECONDS))) {
      throw new Forfeit("the capture has ended");
    }
  }

  private CompletableFuture<Done> store(String into, String key, byte[] blob) {
    return main.start(
        () -> {
          CompletableFuture<Done> stored =
              Futures.retry(main.env(), FOR_THE_RECORDERS, () -> vault.put(into, key, blob));
          // The last try could take as long again.
          Env.Timer deadline =
              main.env()
                  .schedule(
                      FOR_THE_RECORDERS,
                      () ->
                          stored.completeExceptionally(
                              Failure.unreachable(
                                  "two recorders were away for "
                                      + FOR_THE_RECORDERS.toSeconds()
                                      + " s")));
          return stored.whenComplete((_, _) -> deadline.cancel());
        });
  }

  private Map<String, String> settings(Database database, Duration patience) {
    var settings = new HashMap<>(Database.PRINTING);
    database.timeouts().forEach(timeout -> settings.put(timeout, "0"));
    settings.put("idle_session_timeout", SILENCE);
    settings.put("wal_sender_timeout", forAReply.toMillis() + "ms");
    // Neither of those ends a sender that blocks on its last message.
    settings.put("tcp_user_timeout", SILENCE);
    settings.put("lock_timeout", patience.plus(LOOK).toMillis() + "ms");
    settings.put("replication", "database");
    settings.put("application_name", url.application());
    settings.put("client_encoding", "UTF8");
    return settings;
  }

  /** Returns whether it has succeeded by then, and throws its failure. */
  private static boolean within(CompletableFuture<?> future, Duration time) {
    return OffLoop.await(
        future
            .thenApply(_ -> true)
            .completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS));
  }
}
