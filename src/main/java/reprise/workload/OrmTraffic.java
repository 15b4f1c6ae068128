package reprise.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import reprise.model.Hashes;
import reprise.workload.OrmApplication.Job;
import reprise.workload.OrmApplication.Route;

/** An {@link OrmApplication}'s sessions: first its users', and then one for each job. */
public final class OrmTraffic implements Traffic {
  /** Fits PostgreSQL's default {@code max_connections}. */
  public static final int SESSIONS = 64;

  private static final Map<String, IntFunction<OrmApplication>> BY_NAME =
      Map.of("shop", Shop::new, "depot", Depot::new, "orders", Orders::new);

  private final String name;
  private final int users;
  private final int rows;
  private final double rate;
  private final long seed;
  private final List<Route> routes;
  private final List<Job> jobs;
  private final double totalWeight;

  public OrmTraffic(String name, int users, int rows, double rate, long seed) {
    Workload.requireSize(users, rows, rate);
    this.name = name;
    this.users = users;
    this.rows = rows;
    this.rate = rate;
    this.seed = seed;
    OrmApplication application = requireNonNull(BY_NAME.get(name)).apply(rows);
    routes = application.routes();
    jobs = application.jobs();
    totalWeight = routes.stream().mapToDouble(Route::weight).sum();
  }

  public static List<String> names() {
    return BY_NAME.keySet().stream().sorted().toList();
  }

  @Override
  public List<Loader> loaders() {
    return List.of(this::createSchema);
  }

  private void createSchema(Connection connection) throws SQLException {
    try (var in = requireNonNull(OrmTraffic.class.getResourceAsStream(name + ".sql"));
        var statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute(new String(in.readAllBytes(), UTF_8).replace(":rows", "" + rows));
      connection.commit();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public int sessions() {
    return users + jobs.size();
  }

  @Override
  public boolean usesReplicas() {
    return routes.stream().anyMatch(Route::onlyReads);
  }

  @Override
  public Session open(int number, Driver driver) throws SQLException, InterruptedException {
    var random = new SplittableRandom(Hashes.of(seed, number));
    if (number >= users) {
      Job job = jobs.get(number - users);
      Connection connection = job.onlyReads() ? driver.connectToReplica(Map.of()) : null;
      if (connection == null) {
        connection =
            job.bypassesGateways() ? driver.connectDirectly(Map.of()) : driver.connect(Map.of());
      }
      return new Paced(
          new OrmSession(number, connection, null, OrmSession.Style.PREPARED, driver, random),
          () -> new Route(job.name(), 1, job.work()),
          _ -> (double) job.period().toNanos());
    }
    // Half each way. Sessions take the gateways in turn, so plain turns could give each only one.
    var style = OrmSession.Style.values()[Integer.bitCount(number) % 2];
    Connection primary = driver.connect(style.properties());
    return new Paced(
        new OrmSession(
            number, primary, driver.connectToReplica(style.properties()), style, driver, random),
        () -> draw(random),
        requests -> 1e9 * requests * users / rate);
  }

  private Route draw(RandomGenerator random) {
    double left = random.nextDouble(totalWeight);
    for (Route route : routes) {
      left -= route.weight();
      if (left < 0) {
        return route;
      }
    }
    return routes.getLast();
  }

  private static final class Paced implements Session {
    /** Stands in for the route before the first, so that sessions do not begin in a burst. */
    private static final int USUAL_REQUESTS = 4;

    private final OrmSession db;
    private final Supplier<Route> next;
    private final IntToDoubleFunction meanPauseNanos;
    private int lastRequests = USUAL_REQUESTS;

    /** {@code meanPauseNanos} takes the number of requests that the last route made. */
    Paced(OrmSession db, Supplier<Route> next, IntToDoubleFunction meanPauseNanos) {
      this.db = db;
      this.next = next;
      this.meanPauseNanos = meanPauseNanos;
    }

    @Override
    public long thinkNanos() {
      return (long) (meanPauseNanos.applyAsDouble(lastRequests) * db.random.nextExponential());
    }

    @Override
    public long transact(long due) throws SQLException {
      lastRequests = db.serve(next.get());
      return due;
    }

    @Override
    public void close() throws SQLException {
      db.close();
    }
  }
}
