package reprise.postgres.replay;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.cuts.Crossing;
import reprise.postgres.server.Login;
import reprise.postgres.server.ServerUrl;
import reprise.replay.ReplayBackend;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The test server, as a test gateway's gate sees it. Each loop gets an {@link Attempt}. */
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
  private final Holders holders;
  private final int loops;
  private final AtomicBoolean warm = new AtomicBoolean();
  private final Map<Env, Clients> clients = new ConcurrentHashMap<>();
  private final Map<String, Shared> attempts = new ConcurrentHashMap<>();

  /** What one loop keeps from run to run. */
  private record Clients(Vault vault, Map<ServerUrl, Login> logins) {}

  /** What the loops share in one attempt. */
  final class Shared {
    final Attempt.Ticket ticket;
    final Cache<Shapes.Key, Shape> shapes = Shapes.newCache();
    private final String attempt;
    private @Nullable CompletableFuture<Crossing> crossing;

    private Shared(String attempt) {
      this.attempt = attempt;
      ticket = Attempt.Ticket.parse(attempt);
    }

    /** The first loop that asks reads it, and it completes on that one. */
    synchronized CompletableFuture<Crossing> crossing(Supplier<CompletableFuture<Crossing>> read) {
      if (crossing == null) {
        crossing = read.get();
      }
      return crossing;
    }

    WarmUp newWarmUp() {
      return new WarmUp(warm);
    }

    void close() {
      attempts.remove(attempt, this);
    }
  }

  public ServerReplay(Cluster cluster, ServerUrl test, Holders holders, int cores) {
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
    ServerUrl url = shared.ticket.onControl() ? control.orElseThrow() : test;
    Clients own =
        clients.computeIfAbsent(
            loop, _ -> new Clients(Vaults.connect(loop, cluster), new HashMap<>()));
    Login login = own.logins.computeIfAbsent(url, _ -> new Login(loop, url));
    return new Attempt(loop, own.vault, url, login, holders, shared, asyncCommit);
  }
}
