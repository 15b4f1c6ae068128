package reprise.postgres.source;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.Digests;
import reprise.postgres.base.Moment;
import reprise.postgres.base.Shell;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Schema;
import reprise.postgres.proxy.Control;
import reprise.postgres.raw.Hints;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.postgres.wal.Trail;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** A production PostgreSQL database and its gateways. */
public final class Production implements CaptureSource {
  private static final Logger LOG = LoggerFactory.getLogger(Production.class);
  private static final int OLDEST_VERSION = 13;
  private static final int TRIES = 3;
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  private final Env env;
  private final OffLoop loop;
  private final ServerUrl url;
  private final Vault vault;
  private final Gateways gateways;
  private Duration patience = Duration.ofSeconds(PATIENCE_SECONDS);

  public Production(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.vault = vault;
    loop = new OffLoop(env);
    url = ServerUrl.of(cluster, Node.Side.PRODUCTION);
    gateways = new Gateways(env, cluster);
  }

  @Override
  public void waitAtMost(Duration time) {
    patience = time;
  }

  @Override
  public CompletableFuture<Opening> start(String folder) {
    return env.offload(
        () -> {
          try (var database = new Database(url)) {
            return open(database, folder);
          } catch (RuntimeException error) {
            gateways.abandon(folder);
            throw error;
          }
        });
  }

  @Override
  public CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress) {
    return env.offload(() -> new Stop(loop, url, vault, gateways, folder, opening, progress).run());
  }

  @Override
  public CompletableFuture<Done> abandon(String folder) {
    return env.offload(
        () -> {
          gateways.abandon(folder);
          return Done.DONE;
        });
  }

  private Opening open(Database database, String folder) {
    requireFit(database);
    followLog(database, folder);
    Hints hints = new Schema(Catalog.read(database)).hints();
    var roster = new ArrayList<String>();
    Snapshot snapshot = beginRecording(database, folder, hints, roster);
    var moment = new Moment(snapshot, Catalog.read(database));
    var beginning = new Beginning(Beginning.VERSION, moment, Shell.of(database), roster);
    loop.put(vault, folder, Captures.baseKey(0), Beginning.CODEC.encode(beginning));
    String exported = database.text("SELECT pg_export_snapshot()");
    int parts =
        Shell.dump(
            database,
            exported,
            (bytes, part) -> loop.put(vault, folder, Captures.baseKey(part + 1), bytes));
    return new Opening(
        Beginning.BACKEND,
        database.serverIdentity(),
        snapshot.clock(),
        parts + 1,
        Digests.ofBase(database));
  }

  private void followLog(Database database, String folder) {
    try {
      new Trail(loop, vault, Control.rawFolder(folder)).begin(database);
      gateways.watch(folder);
    } catch (Failure failure) {
      LOG.warn(
          "the server's log cannot be read, so mismatches may be inconclusive: {}",
          failure.getMessage());
    }
  }

  /** Production pauses here: from the hold until the gateways are told to record. */
  private Snapshot beginRecording(
      Database database, String folder, Hints hints, List<String> roster) {
    gateways.abandon(folder);
    var lull = new Lull(loop, gateways, patience);
    for (int tried = 1; ; tried++) {
      try {
        lull.await();
        long began = System.nanoTime();
        List<String> held = gateways.hold(folder);
        Snapshot snapshot = Moment.freeze(database);
        gateways.record(new Control.Start(folder, snapshot.clock(), hints));
        LOG.info("production paused for {} ms", (System.nanoTime() - began) / 1_000_000);
        roster.addAll(held);
        return snapshot;
      } catch (Failure failure) {
        gateways.abandon(folder);
        if (tried == TRIES || !Control.mayPass(failure)) {
          throw new Failure(failure.kind, "the capture could not start: " + failure.getMessage());
        }
        LOG.warn("trying again: {}", failure.getMessage());
        // Otherwise the next try would keep this one's snapshot.
        database.execute("ROLLBACK");
        loop.call(() -> Futures.sleep(env, BETWEEN_TRIES));
      }
    }
  }

  private static void requireFit(Database database) {
    if (database.number("SHOW server_version_num") / 10_000 < OLDEST_VERSION) {
      throw Failure.badInput("a capture needs PostgreSQL " + OLDEST_VERSION + " or later");
    }
    if (database.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      throw Failure.badInput(database.url() + " is a standby: capture from the primary");
    }
    if (database.text("SHOW track_counts").equals("off")) {
      throw Failure.badInput("a capture needs track_counts = on, to record sequences' values");
    }
  }
}
