package reprise.postgres.replay.profile;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.execute.Explainer;
import reprise.postgres.replay.execute.Explainer.Explained;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.run.Profile;
import reprise.run.Profile.Usage;
import reprise.run.RequestSample;
import reprise.run.Runs;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** Gathers a run's {@link Profile}, in its coordinator. Nothing that fails here touches the run. */
public final class Profiler {
  private static final Logger LOG = LoggerFactory.getLogger(Profiler.class);

  /** With fewer to spare, a look at the waits might take a session's connection. */
  private static final int SPARE_CONNECTIONS = 20;

  private static final String CONNECTIONS =
      "SELECT least(current_setting('max_connections')::int, nullif(rolconnlimit, -1)) FROM"
          + " pg_roles WHERE rolname = session_user";

  private record Begun(ReplayAttempt.Ticket ticket, ServerCounters counters, WaitSampler waits) {}

  private final Env env;
  private final ServerUrl url;
  private final Runs runs;
  private final List<Node> gateways;
  private volatile @Nullable Begun begun;

  public Profiler(Env env, ServerUrl url, Runs runs, List<Node> gateways) {
    this.env = env;
    this.url = url;
    this.runs = runs;
    this.gateways = gateways;
  }

  /** Runs off the loop, just before an attempt's first request. A slice or a control gets none. */
  public void begin(Database database, ReplayAttempt.Ticket ticket, IntSupplier sessions) {
    if (!Runs.isWhole(ticket.run())) {
      return;
    }
    Optional.ofNullable(begun).ifPresent(earlier -> env.execute(earlier.waits::stop));
    begun = null;
    try {
      var waits = new WaitSampler(env, url, ticket.database());
      begun = new Begun(ticket, ServerCounters.read(url, database), waits);
      if (database.number(CONNECTIONS) - sessions.getAsInt() >= SPARE_CONNECTIONS) {
        env.execute(waits::start);
      }
    } catch (Failure error) {
      LOG.info("the server's counters are left out: {}", Failure.describe(error));
    }
  }

  /** Comes after the last request. */
  public void end() {
    Optional.ofNullable(begun).ifPresent(it -> it.waits.stop());
  }

  public CompletableFuture<Done> save(String run) {
    Begun start = begun;
    boolean counted = start != null && start.ticket.run().equals(run);
    CompletableFuture<Optional<ServerCounters>> counters =
        start == null || !counted
            ? completedFuture(Optional.empty())
            : env.offload(() -> Optional.of(read(start))).exceptionally(_ -> Optional.empty());
    return counters
        .thenCompose(
            end ->
                explain(new Explainer.Question(run, counted))
                    .thenCompose(
                        plans ->
                            plans.isEmpty() && !counted
                                ? Futures.done()
                                : runs.saveProfile(run, profile(plans, start, end.orElse(null)))))
        .exceptionally(
            error -> {
              LOG.warn("the run's plans are not saved: {}", Failure.describe(error));
              return Done.DONE;
            });
  }

  private ServerCounters read(Begun start) {
    try (var database = new Database(url.withDatabase(start.ticket.database()))) {
      return ServerCounters.read(url, database);
    }
  }

  private CompletableFuture<List<Explained>> explain(Explainer.Question question) {
    return Futures.all(gateways.stream().map(it -> explain(question, it)).toList())
        .thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<Explained>> explain(Explainer.Question question, Node gateway) {
    var client = new RpcClient(env, gateway.control());
    // A gateway that is paused must not hold the verdict up for long.
    return client
        .call(ReplayAttempt.CAPACITY, Done.DONE, Duration.ofSeconds(5))
        .thenCompose(
            _ -> client.call(Explainer.METHOD, question, Explainer.PATIENCE.multipliedBy(2)))
        .handle(
            (plans, error) -> {
              env.execute(client::close);
              return error == null ? plans.all() : List.of();
            });
  }

  private static Profile profile(
      List<Explained> plans, @Nullable Begun start, @Nullable ServerCounters end) {
    var statements = new TreeMap<String, Profile.OfStatement>();
    plans.stream()
        .sorted(Comparator.comparingLong(it -> RequestSample.rank(it.example().request())))
        .collect(Collectors.groupingBy(Explained::statement))
        .forEach(
            (name, all) -> {
              long id =
                  all.stream()
                      .mapToLong(Explained::queryId)
                      .filter(it -> it != 0)
                      .findFirst()
                      .orElse(0);
              Usage usage =
                  start == null || end == null
                      ? Usage.NONE
                      : new Usage(end.ofQuerySince(start.counters, id), start.waits.of(id));
              statements.put(
                  name,
                  new Profile.OfStatement(all.stream().map(Explained::example).toList(), usage));
            });
    // An attempt from a cut has seen only a part of the run.
    return new Profile(
        statements,
        start == null || end == null || start.ticket.slice() != null
            ? Usage.NONE
            : new Usage(end.wholeSince(start.counters), start.waits.all()));
  }
}
