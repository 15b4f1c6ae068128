package reprise.workload;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.report.Speed.Latency;
import reprise.runtime.Progress;

/**
 * Runs a workload over real connections, a virtual thread for each. The loop is open: when a
 * transaction is due does not depend on how long earlier ones took.
 */
public final class LiveLoad {
  private static final int CONNECTING_AT_ONCE = 32;
  private static final int LOADERS = 8;
  private static final long LONGEST_MICROS = Duration.ofHours(1).toNanos() / 1000;
  private static final Set<String> CONFLICTS = Set.of("40001", "40P01");

  /**
   * What a load measured.
   *
   * @param conflicts transactions that ended in a serialization failure or a deadlock
   * @param latency of each request, from sent to answered
   * @param behindSchedule how late each transaction began
   */
  public record Measured(
      long requests,
      double seconds,
      double requestsPerSecond,
      long conflicts,
      Latency latency,
      Latency behindSchedule) {}

  private final Traffic traffic;
  private final List<PostgresUrl> servers;
  private final List<PostgresUrl> replicas;
  private final PostgresUrl direct;
  private final Progress progress;
  private final Semaphore connecting = new Semaphore(CONNECTING_AT_ONCE);
  private final LatencyLog latency;
  private final Histogram behindSchedule = new AtomicHistogram(LONGEST_MICROS, 3);
  private final LongAdder conflicts = new LongAdder();
  private volatile boolean failed;

  /**
   * @param urls sessions take them in turn. They must all lead to one database.
   * @param replicas a session that has read-only work has a second connection, to one of these
   * @param direct for the sessions that bypass the gateways
   */
  public LiveLoad(
      Traffic traffic,
      List<PostgresUrl> urls,
      List<PostgresUrl> replicas,
      PostgresUrl direct,
      PrintWriter latencies,
      Progress progress) {
    this.latency = new LatencyLog(latencies);
    this.traffic = traffic;
    this.servers = urls;
    this.replicas = replicas;
    this.direct = direct;
    this.progress = progress;
  }

  /** Creates and fills the tables. It fails if one exists, and drops nothing. */
  public void initialise() {
    List<Traffic.Loader> loaders = traffic.loaders();
    var loaded = new LongAdder();
    inParallel(
        Math.min(LOADERS, loaders.size()),
        first ->
            () -> {
              try (Connection connection = new SessionDriver(first).connect(Map.of())) {
                for (int n = first; n < loaders.size() && !failed; n += LOADERS) {
                  loaders.get(n).load(connection);
                  loaded.increment();
                }
                return true;
              }
            },
        () -> progress.update("loading tables", loaded.sum(), loaders.size(), ""));
  }

  /** Connects every session, and then runs for that long. */
  public Measured run(Duration duration) {
    int count = duration.isZero() ? 0 : traffic.sessions();
    var sessions = new ConcurrentHashMap<Integer, Traffic.Session>();
    try {
      inParallel(
          count,
          n -> () -> sessions.put(n, traffic.open(n, new SessionDriver(n))),
          () -> progress.update("connecting", sessions.size(), count, ""));
      long start = System.nanoTime();
      inParallel(
          count,
          n ->
              () ->
                  drive(Objects.requireNonNull(sessions.get(n)), start, start + duration.toNanos()),
          () -> {
            latency.endInterval();
            progress.update(
                "running seconds",
                Duration.ofNanos(System.nanoTime() - start).toSeconds(),
                duration.toSeconds(),
                latency.total.getTotalCount() + " requests");
          });
      latency.endInterval();
      double seconds = (double) Math.max(duration.toNanos(), System.nanoTime() - start) / 1e9;
      long requests = latency.total.getTotalCount();
      return new Measured(
          requests,
          seconds,
          (double) requests / seconds,
          conflicts.sum(),
          Latency.of(latency.total),
          Latency.of(behindSchedule));
    } finally {
      inParallel(count, n -> () -> close(sessions, n), () -> {});
    }
  }

  private static boolean close(Map<Integer, Traffic.Session> sessions, int number)
      throws SQLException {
    try (Traffic.Session session = sessions.remove(number)) {
      return session != null;
    }
  }

  private boolean drive(Traffic.Session session, long start, long end)
      throws SQLException, InterruptedException {
    long due = start + session.thinkNanos();
    while (due < end && System.nanoTime() < end && sleepUntil(due)) {
      behindSchedule.recordValue(microsSince(due));
      due = session.transact(due) + session.thinkNanos();
    }
    return true;
  }

  private final class SessionDriver implements Traffic.Driver {
    private final int number;

    SessionDriver(int number) {
      this.number = number;
    }

    @Override
    public Connection connect(Map<String, String> properties)
        throws SQLException, InterruptedException {
      return connectTo(servers.get(number % servers.size()), properties);
    }

    @Override
    public Connection connectDirectly(Map<String, String> properties)
        throws SQLException, InterruptedException {
      return connectTo(direct, properties);
    }

    @Override
    public @Nullable Connection connectToReplica(Map<String, String> properties)
        throws SQLException, InterruptedException {
      return replicas.isEmpty()
          ? null
          : connectTo(replicas.get(number % replicas.size()), properties);
    }

    @Override
    public void answered(long sent) {
      latency.record(microsSince(sent));
    }

    @Override
    public void lostConflict(SQLException error) throws SQLException {
      if (!CONFLICTS.contains(String.valueOf(error.getSQLState()))) {
        throw error;
      }
      conflicts.increment();
    }

    @Override
    public boolean sleepUntil(long due) {
      return LiveLoad.this.sleepUntil(due);
    }
  }

  /** The password stays out of the URL, which the driver's errors may quote. */
  private static Connection open(PostgresUrl url, Map<String, String> properties)
      throws SQLException {
    var login = new Properties();
    login.putAll(properties);
    if (!url.user().isEmpty()) {
      login.setProperty("user", url.user());
    }
    if (!url.password().isEmpty()) {
      login.setProperty("password", url.password());
    }
    var anonymous = new PostgresUrl("", "", url.server(), url.database(), url.query());
    return DriverManager.getConnection("jdbc:" + anonymous.reveal(), login);
  }

  private Connection connectTo(PostgresUrl url, Map<String, String> properties)
      throws SQLException, InterruptedException {
    connecting.acquire();
    try {
      if (failed) {
        throw new InterruptedException();
      }
      return open(url, properties);
    } finally {
      connecting.release();
    }
  }

  /** False if the load has failed meanwhile. */
  private boolean sleepUntil(long due) {
    for (long left; !failed && (left = due - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(Math.min(left, 1_000_000_000));
    }
    return !failed;
  }

  private static long microsSince(long nanos) {
    return Math.clamp((System.nanoTime() - nanos) / 1000, 0, LONGEST_MICROS);
  }

  /** The first task to fail stops the others. {@code tick} runs now and then meanwhile. */
  private void inParallel(int count, IntFunction<Callable<?>> task, Runnable tick) {
    var errors = new ConcurrentLinkedQueue<Exception>();
    var running = new CountDownLatch(count);
    for (int n = 0; n < count; n++) {
      Callable<?> work = task.apply(n);
      Thread.startVirtualThread(
          () -> {
            try {
              work.call();
            } catch (Exception error) {
              errors.add(error);
              failed = true;
            } finally {
              running.countDown();
            }
          });
    }
    try {
      while (!running.await(200, TimeUnit.MILLISECONDS)) {
        tick.run();
      }
    } catch (InterruptedException interrupt) {
      errors.add(interrupt);
      failed = true;
    }
    Exception first = errors.peek();
    if (first != null) {
      throw Failure.failed(
          "the load stopped: " + (first instanceof SQLException ? first.getMessage() : first));
    }
  }
}
