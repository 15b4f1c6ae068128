package reprise.postgres.rows;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Lease;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.server.Login;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * One capture's replication slot, from its making to its end. A thread of its own gives the slot up
 * as soon as it could harm the server. If the gateway stands still, the {@link SlotGuard} and the
 * server's timeouts do so.
 */
public final class Slot {
  private static final Logger LOG = LoggerFactory.getLogger(Slot.class);
  private static final String UNSAFE = Database.script(Slot.class, "unsafe.sql");
  private static final Duration LOOK = Duration.ofSeconds(1);
  private static final Duration FOR_THE_RECORDERS = Duration.ofMinutes(2);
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

  private final String name =
      "reprise_" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private final OffLoop main;
  private final OffLoop own;
  private final ServerUrl url;
  private final Vault vault;
  private final String folder;
  private final Lease lease;
  private final Lookout lookout;
  private final Duration forAReply;
  private final Thread thread;
  private volatile boolean sealing;

  /**
   * @param main the vault's loop
   * @param own the stream's loop
   * @param patience how long to wait for the transactions that are writing to end
   * @param forAReply how long the server waits for a word from the stream's loop
   */
  Slot(
      Env main,
      Env own,
      ServerUrl url,
      Vault vault,
      String folder,
      Lookout lookout,
      Duration patience,
      Duration forAReply) {
    this.lookout = lookout;
    this.forAReply = forAReply;
    this.main = new OffLoop(main);
    this.own = new OffLoop(own);
    this.url = url.withApplication(ServerUrl.applicationOf(folder) + "rows");
    this.vault = vault;
    this.folder = folder;
    lease = new Lease(main, vault, folder);
    thread = Thread.ofPlatform().daemon().name("slot").unstarted(() -> run(patience));
    thread.start();
  }

  /** Ends the recording once it has all that has committed by now. */
  void seal() {
    sealing = true;
    LockSupport.unpark(thread);
  }

  private void run(Duration patience) {
    try (var database = new Database(url)) {
      requireSafety(database);
      Map<String, String> settings = settings(database, patience);
      Subscription stream =
          own.call(
              () ->
                  new Login(own.env(), url)
                      .open(url.database(), settings)
                      .thenApply(
                          it -> new Subscription(own.env(), it, name, lookout, this::store)));
      SlotGuard guard = null;
      try {
        guard = new SlotGuard(url.withApplication(url.application() + " guard"), stream.sender);
        sealed.complete(record(database, stream, guard, patience));
      } catch (RuntimeException error) {
        own.env().execute(() -> stream.lose("it was given up"));
        String complaint = guard == null ? "" : guard.complaint();
        throw complaint.isEmpty() ? error : Failure.failed(complaint);
      }
    } catch (RuntimeException error) {
      String why = Failure.describe(error);
      LOG.warn("row changes are not recorded: {}", why);
      begun.complete(why);
      sealed.complete(RowLog.Seal.lost(why));
    }
  }

  private RowLog.Seal record(
      Database database, Subscription stream, SlotGuard guard, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    if (!within(stream.streaming, patience) || !awaitEarlierCommits(database, deadline)) {
      // A server process that waits for a lock does not notice that its client has left.
      database.rows(
          "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = ?",
          name);
      throw Failure.failed(
          "a transaction that had written stayed open for " + patience.toSeconds() + " s");
    }
    RowKeys keys = RowKeys.read(database);
    lookout.keys = keys;
    begun.complete("");
    while (!sealing && !stream.ended.isDone()) {
      requireSafety(database, guard);
      requireCapture();
      LockSupport.parkNanos(LOOK.toNanos());
    }
    long goal = database.logPosition();
    database.flushLog();
    own.env().execute(() -> stream.endAt(goal));
    for (long began = System.nanoTime(); !within(stream.ended, LOOK); ) {
      if (System.nanoTime() - began > TO_CATCH_UP.toNanos()) {
        throw Failure.failed("the server's decoding was too far behind");
      }
      requireSafety(database, guard);
    }
    return new RowLog.Seal(OffLoop.await(stream.ended), keys.and(RowKeys.read(database)), "");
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

  private void requireSafety(Database database, SlotGuard guard) {
    if (guard.hasEnded() && !guard.complaint().isEmpty()) {
      throw Failure.failed(guard.complaint());
    }
    requireSafety(database);
  }

  private void requireSafety(Database database) {
    List<String> reasons = database.column(UNSAFE, name, url.application());
    if (!reasons.isEmpty()) {
      throw Failure.failed(reasons.getFirst());
    }
  }

  /** Each reason why a new one would not be made, with its fix. */
  public static List<List<String>> obstacles(Database database) {
    return database.rows(UNSAFE, "", "");
  }

  /** Recorders that are away say nothing about it. */
  private void requireCapture() {
    if (!OffLoop.await(
        main.start(lease::holds)
            .exceptionally(error -> !Failure.is(Failure.Kind.REFUSED, error))
            .completeOnTimeout(true, LOOK.toMillis(), TimeUnit.MILLISECONDS))) {
      throw Failure.failed("the capture has ended");
    }
  }

  private CompletableFuture<Done> store(int number, byte[] part) {
    return main.start(
        () ->
            Futures.retry(
                main.env(), FOR_THE_RECORDERS, () -> vault.put(folder, Part.key(number), part)));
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
