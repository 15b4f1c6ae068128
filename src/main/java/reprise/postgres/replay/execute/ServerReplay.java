package reprise.postgres.replay.execute;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.state.cut.Crossing;
import reprise.replay.ReplayBackend;
import reprise.run.Runs;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.RpcServer;
import reprise.store.backend.serve.Sessions;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The test server, as a test gateway's gate sees it. Each loop gets an {@link ReplayAttempt}. */
public final class ServerReplay implements ReplayBackend {
  /**
   * With more, ready steps queue for a loop. With fewer, steps wait for threads to wake. See
   * journal/test-gateway-loops.md.
   */
  private static final int STEPS_PER_LOOP = 8;

  private static final int MOST_LOOPS = 10;

  private final Cluster cluster;
  private final ServerUrl test;
  private final Optional<ServerUrl> control;
  private final LockHolders holders;
  private final int loops;
  private final AtomicBoolean warm = new AtomicBoolean();
  private final AtomicBoolean heapTouched = new AtomicBoolean();
  private final Map<Env, Clients> clients = new ConcurrentHashMap<>();
  private final Map<String, Shared> attempts = new ConcurrentHashMap<>();

  /** The latest attempt at a whole run, until its examples have been explained. */
  private final AtomicReference<@Nullable Unexplained> unexplained = new AtomicReference<>();

  private volatile @Nullable VisitedServer visited;

  private record Unexplained(
      String attempt, String run, ExampleRequests examples, Set<String> refusedUsers) {}

  /** What one loop keeps from run to run. */
  private record Clients(Vault vault, Map<ServerUrl, Login> logins, AtomicBoolean warm) {}

  /** What the loops share in one attempt. */
  final class Shared {
    final ReplayAttempt.Ticket ticket;
    final Cache<ReplayShapes.Key, ReplayShape> shapes = ReplayShapes.newCache();
    final ExampleRequests examples = new ExampleRequests();
    final Set<String> refusedUsers = ConcurrentHashMap.newKeySet();
    private final String attempt;
    private @Nullable CompletableFuture<Crossing> crossing;

    private Shared(String attempt) {
      this.attempt = attempt;
      ticket = ReplayAttempt.Ticket.parse(attempt);
    }

    /** The first loop that asks reads it, and it completes on that one. */
    synchronized CompletableFuture<Crossing> crossing(Supplier<CompletableFuture<Crossing>> read) {
      if (crossing == null) {
        crossing = read.get();
      }
      return crossing;
    }

    WarmUp newWarmUp(Env loop) {
      boolean thorough = ticket.pacedRate() >= WarmUp.BUSY_RATE;
      AtomicBoolean done = thorough ? Objects.requireNonNull(clients.get(loop)).warm : warm;
      return new WarmUp(loop, done, thorough ? heapTouched : null);
    }

    void close() {
      attempts.remove(attempt, this);
    }
  }

  public ServerReplay(Cluster cluster, ServerUrl test, LockHolders holders, int cores) {
    this.cluster = cluster;
    this.holders = holders;
    loops = Math.min(cores, MOST_LOOPS);
    this.test = test;
    control = ControlServer.urlOf(cluster);
  }

  @Override
  public int loops() {
    return loops;
  }

  @Override
  public int loopsFor(int parallelism) {
    return Math.clamp(parallelism / STEPS_PER_LOOP, 1, loops);
  }

  @Override
  public Sessions join(String attempt, Env loop, boolean asyncCommit) {
    Shared shared = attempts.computeIfAbsent(attempt, Shared::new);
    if (shared.ticket.onControl() && control.isEmpty()) {
      shared.close();
      throw Failure.refused("a test gateway knows of no control: run `reprise up`");
    }
    if (Runs.isWhole(shared.ticket.run())) {
      unexplained.set(
          new Unexplained(attempt, shared.ticket.run(), shared.examples, shared.refusedUsers));
    }
    return open(shared, loop, asyncCommit);
  }

  /** Has a gateway's own loop answer for the plans of a run's examples, and hear of visits. */
  public ServerReplay explaining(Env loop, RpcServer rpc) {
    rpc.on(Explainer.METHOD, question -> explain(question, loop));
    rpc.answer(
        VisitedServer.METHOD,
        server -> {
          visited = server;
          return Done.DONE;
        });
    return this;
  }

  private CompletableFuture<Explainer.Explanations> explain(Explainer.Question question, Env loop) {
    Unexplained last = unexplained.get();
    if (last == null
        || !last.run.equals(question.run())
        || !unexplained.compareAndSet(last, null)) {
      return CompletableFuture.completedFuture(new Explainer.Explanations(List.of()));
    }
    var shared = new Shared(last.attempt);
    shared.refusedUsers.addAll(last.refusedUsers);
    return new Explainer(loop, open(shared, loop, false), question).explain(last.examples);
  }

  private ServerUrl serverOf(String run) {
    VisitedServer other = visited;
    return other != null && other.run().equals(run) ? ServerUrl.parse(other.url()) : test;
  }

  private ReplayAttempt open(Shared shared, Env loop, boolean asyncCommit) {
    ServerUrl url =
        shared.ticket.onControl() ? control.orElseThrow() : serverOf(shared.ticket.run());
    Clients own =
        clients.computeIfAbsent(
            loop,
            _ -> new Clients(Vaults.connect(loop, cluster), new HashMap<>(), new AtomicBoolean()));
    Login login = own.logins.computeIfAbsent(url, _ -> new Login(loop, url));
    return new ReplayAttempt(loop, own.vault, url, login, holders, shared, asyncCommit);
  }
}
