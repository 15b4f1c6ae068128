package reprise.workload;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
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
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.model.Hashes;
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

  private final Application application;
  private final List<PostgresUrl> servers;
  private final Progress progress;
  private final Semaphore connecting = new Semaphore(CONNECTING_AT_ONCE);
  private final Map<String, String> jdbcSql = new ConcurrentHashMap<>();
  private final LatencyLog latency;
  private final Histogram behindSchedule = new AtomicHistogram(LONGEST_MICROS, 3);
  private final LongAdder conflicts = new LongAdder();
  private volatile boolean failed;

  /** Sessions take the URLs in turn. They must all lead to one database. */
  public LiveLoad(
      Workload workload, List<PostgresUrl> urls, PrintWriter latencies, Progress progress) {
    this.latency = new LatencyLog(latencies);
    this.application = new Application(workload);
    this.servers = urls;
    this.progress = progress;
  }

  /** Creates and fills the tables. It fails if one exists, and drops nothing. */
  public void initialise() {
    List<Table> tables = application.tables;
    var loaded = new LongAdder();
    inParallel(
        LOADERS,
        loader ->
            () -> {
              try (Connection connection = connect(loader)) {
                for (int n = loader; n < tables.size() && !failed; n += LOADERS) {
                  fill(connection, tables.get(n));
                  loaded.increment();
                }
                return true;
              }
            },
        () -> progress.update("loading tables", loaded.sum(), tables.size(), ""));
  }

  /** Connects every session, and then runs for that long. */
  public Measured run(Duration duration) {
    int count = duration.isZero() ? 0 : application.workload.sessions();
    var connections = new ConcurrentHashMap<Integer, Connection>();
    try {
      inParallel(
          count,
          n -> () -> connections.put(n, connect(n)),
          () -> progress.update("connecting", connections.size(), count, ""));
      long start = System.nanoTime();
      inParallel(
          count,
          n -> () -> session(n, connections, start, start + duration.toNanos()),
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
      inParallel(count, n -> () -> close(connections, n), () -> {});
    }
  }

  private static boolean close(Map<Integer, Connection> connections, int number)
      throws SQLException {
    try (Connection connection = connections.remove(number)) {
      return connection != null;
    }
  }

  private void fill(Connection connection, Table table) throws SQLException {
    for (Query query : table.loading().toList()) {
      execute(connection, query);
    }
  }

  private boolean session(int number, Map<Integer, Connection> connections, long start, long end)
      throws SQLException, InterruptedException {
    var client = new Client(application, number);
    Connection connection = Objects.requireNonNull(connections.get(number));
    long due = start + 1000 * client.thinkMicros();
    while (due < end && System.nanoTime() < end && sleepUntil(due)) {
      behindSchedule.recordValue(microsSince(due));
      due = transaction(client, connection, due) + 1000 * client.thinkMicros();
      if (client.reconnects()) {
        connection.close();
        connection = connect(number);
        connections.put(number, connection);
      }
    }
    return true;
  }

  /** Returns when its last request was due. */
  private long transaction(Client client, Connection connection, long due) throws SQLException {
    client.begin(Long.MAX_VALUE);
    connection.setAutoCommit(client.autocommit());
    long sent = 0;
    try {
      while (client.hasNext()) {
        Query query = client.next();
        sent = System.nanoTime();
        Answer answer = execute(connection, query);
        latency.record(microsSince(sent));
        client.answered(answer.rowCount, answer.digest);
        due += client.autocommit() ? 0 : 1000 * client.stepMicros();
        sleepUntil(due);
      }
      if (!client.autocommit()) {
        sent = System.nanoTime();
        connection.commit();
        latency.record(microsSince(sent));
      }
      client.ended(true);
    } catch (SQLException error) {
      if (!CONFLICTS.contains(String.valueOf(error.getSQLState()))) {
        throw error;
      }
      latency.record(microsSince(sent));
      conflicts.increment();
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      client.ended(false);
    }
    return due;
  }

  private record Answer(long rowCount, long digest) {}

  private Answer execute(Connection connection, Query query) throws SQLException {
    String sql =
        jdbcSql.computeIfAbsent(query.statement().text(), it -> it.replaceAll("\\$\\d+", "?"));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < query.arguments().size(); i++) {
        statement.setObject(i + 1, query.arguments().get(i));
      }
      if (!statement.execute()) {
        return new Answer(statement.getUpdateCount(), 0);
      }
      ResultSet rows = statement.getResultSet();
      int columns = rows.getMetaData().getColumnCount();
      long count = 0;
      long digest = 0;
      for (; rows.next(); count++) {
        for (int column = 1; column <= columns; column++) {
          digest = Hashes.of(digest, Hashes.of(String.valueOf(rows.getString(column))));
        }
      }
      return new Answer(count, digest);
    }
  }

  /** The password stays out of the URL, which the driver's errors may quote. */
  private static Connection open(PostgresUrl url) throws SQLException {
    var login = new Properties();
    if (!url.user().isEmpty()) {
      login.setProperty("user", url.user());
    }
    if (!url.password().isEmpty()) {
      login.setProperty("password", url.password());
    }
    var anonymous = new PostgresUrl("", "", url.server(), url.database(), url.query());
    return DriverManager.getConnection("jdbc:" + anonymous.reveal(), login);
  }

  private Connection connect(int session) throws SQLException, InterruptedException {
    connecting.acquire();
    try {
      if (failed) {
        throw new InterruptedException();
      }
      Connection connection = open(servers.get(session % servers.size()));
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      return connection;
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
