package reprise.postgres.changes.wal;

import java.util.ArrayList;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Lease;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * A gateway's share in keeping a capture's {@link WalCommits} up, since the server soon recycles
 * its WAL. The gateway that added the newest part goes on, and the others step in once it falls
 * silent.
 */
public final class WalFollower {
  /** Watches until the capture has been stopped or deleted. */
  public static final Method<Start, Done> START =
      Method.of("postgres.watch", Codec.json(Start.class));

  private static final Logger LOG = LoggerFactory.getLogger(WalFollower.class);

  /** {@code leads} is true for the one gateway that begins. */
  public record Start(String folder, boolean leads) {}

  private final OffLoop loop;
  private final ServerUrl url;
  private final Lease lease;
  private final String folder;
  private final WalCommits trail;
  private final BypassAlarm alarm;
  private final BiConsumer<String, Database> look;

  /** The last part that this gateway has added, while it is the one that adds them. */
  private volatile String leadsAt = "";

  /** A round ends early at this position, unless a part has reached it. */
  private volatile long wanted;

  /** The newest part, when this gateway last looked or added one. */
  private String known = "";

  private WalFollower(
      Env env,
      ServerUrl url,
      Vault vault,
      BypassAlarm alarm,
      BiConsumer<String, Database> look,
      String folder) {
    this.look = look;
    this.alarm = alarm;
    this.url = url;
    this.folder = folder;
    loop = new OffLoop(env);
    lease = new Lease(env, vault, folder);
    trail = new WalCommits(loop, vault, GatewayControl.rawFolder(folder));
  }

  /**
   * @param look is lent the connection in each round, with the capture's folder
   * @param beside is given each follower, with its folder, on the loop
   */
  public static void answer(
      Env env,
      ServerUrl url,
      Vault vault,
      BypassAlarm alarm,
      BiConsumer<String, Database> look,
      BiConsumer<String, WalFollower> beside,
      RpcServer control) {
    control.answer(
        START,
        start -> {
          var watch = new WalFollower(env, url, vault, alarm, look, start.folder);
          Thread.ofPlatform().daemon().name("log-watch").start(() -> watch.run(start.leads));
          beside.accept(start.folder, watch);
          return Done.DONE;
        });
  }

  /** Whether this gateway is the one that follows the WAL. Two may think so for a moment. */
  public boolean leads() {
    return !leadsAt.isEmpty();
  }

  /** The key of a durable part that reaches the position. If there is none, it is made soon. */
  public Optional<String> partReaching(long position) {
    wanted = position;
    return Optional.of(leadsAt)
        .filter(key -> !key.isEmpty() && WalCommits.positionOf(key) >= position);
  }

  private void lend(Database database) {
    try {
      look.accept(folder, database);
    } catch (RuntimeException error) {
      LOG.warn("could not look at production's catalog: {}", Failure.describe(error));
    }
  }

  private void run(boolean leads) {
    for (boolean first = leads; ; first = false) {
      try {
        if (!loop.call(lease::holds)) {
          return;
        }
        String newest = trail.keys().stream().reduce("", (_, later) -> later);
        if (first || newest.equals(known)) {
          try (var database = new Database(url)) {
            lend(database);
            var suspects = new ArrayList<Suspect>();
            long from = newest.isEmpty() ? 0 : WalCommits.positionOf(newest);
            known =
                trail.extend(
                    database, () -> wanted > from ? wanted : Long.MAX_VALUE, suspects::add);
            leadsAt = known;
            alarm.check(folder, suspects);
          }
          continue;
        }
        known = newest;
      } catch (Failure failure) {
        if (failure.kind == Failure.Kind.REFUSED) {
          return;
        }
        LOG.warn("could not follow the WAL: {}", failure.getMessage());
      }
      leadsAt = "";
      loop.call(() -> Futures.sleep(loop.env(), WalCommits.ROUND.multipliedBy(2)));
    }
  }
}
