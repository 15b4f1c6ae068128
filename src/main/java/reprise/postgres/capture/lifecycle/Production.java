package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Basis;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.CaptureStatus;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.chain.ChainLag;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.Orderers;
import reprise.postgres.capture.production.Overtaken;
import reprise.postgres.capture.production.OwnSessions;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.capture.roster.Roster;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowRecording;
import reprise.postgres.changes.wal.BypassAlarm;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** A production PostgreSQL database and its gateways. */
public final class Production implements CaptureSource {
  private static final Logger LOG = LoggerFactory.getLogger(Production.class);
  private static final int LOOKS_FOR_AN_ABORT = 20;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  private final Env env;
  private final OffLoop loop;
  private final Cluster cluster;
  private final Vault vault;
  private final Gateways gateways;
  private final Orderers orderers;
  private final TrialRestore rehearsal;
  private final List<Salvage.Limit> limits = new ArrayList<>();
  private Duration patience = Duration.ofSeconds(PATIENCE_SECONDS);
  private Duration mostAdded = Duration.ofMillis(MOST_ADDED_MILLIS);
  private boolean rowChanges = true;
  private boolean copy = true;
  private boolean trustsOwners;
  private boolean freesRaw;
  private Duration segment = Duration.ofSeconds(SEGMENT_SECONDS);
  private @Nullable SnapshotAttempts starts;
  private volatile @Nullable String unchecked;
  private volatile CompletableFuture<Done> stopsEnded = Futures.done();

  public Production(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.vault = vault;
    loop = new OffLoop(env);
    this.cluster = cluster;
    gateways = new Gateways(env, cluster, vault);
    orderers = new Orderers(env, cluster);
    rehearsal = new TrialRestore(ServerUrl.find(cluster, Node.Side.TEST));
  }

  private ServerUrl url() {
    return ServerUrl.of(cluster, Node.Side.PRODUCTION)
        .withApplication(ServerUrl.APPLICATION + " capture");
  }

  @Override
  public void waitAtMost(Duration time) {
    patience = time;
    gateways.waitAtMost(time);
  }

  @Override
  public void withoutDecoding() {
    rowChanges = false;
  }

  @Override
  public void addAtMost(Duration latency) {
    mostAdded = latency;
  }

  @Override
  public CompletableFuture<?> requireReach() {
    return env.offload(
        () -> {
          try (var database = new Database(url())) {
            return database.serverIdentity();
          }
        });
  }

  @Override
  public void trustOwners() {
    trustsOwners = true;
  }

  @Override
  public void sealEvery(Duration time) {
    segment = time;
  }

  @Override
  public void freeRaw() {
    freesRaw = true;
  }

  @Override
  public void withoutCopy() {
    copy = false;
  }

  @Override
  public CompletableFuture<Optional<Basis>> basisOf(Manifest capture) {
    String folder = capture.folder();
    return env.offload(
        () -> {
          if (!capture.opening().backend().equals(Beginning.BACKEND)) {
            return Optional.empty();
          }
          RecoveryPoint point = new CaptureStart(loop, vault, capture).beginning().recovery();
          return Optional.of(
              new Basis(
                  RowRecording.mayBeWhole(loop, vault, folder),
                  RowLog.whyLost(loop, vault, folder).orElse(null),
                  point == null ? null : new Basis.Target(point.time(), point.lsn())));
        });
  }

  @Override
  public CompletableFuture<Opening> start(String folder) {
    SnapshotAttempts tries = starts == null ? new SnapshotAttempts(loop, patience) : starts;
    starts = tries;
    tries.trustOwners(trustsOwners);
    return env.offload(
        () -> {
          tries.rest();
          try {
            Opening opening = open(folder, tries);
            if (copy) {
              rehearsal.run(new CaptureStart(loop, vault, folder, opening));
            }
            beginChain(folder, opening);
            return opening;
          } catch (Overtaken overtaken) {
            gateways.abandon(folder);
            tries.count(overtaken);
            throw new TryAgain();
          } catch (RuntimeException error) {
            gateways.abandon(folder);
            throw unlessAborted(folder, error);
          }
        });
  }

  /** A manifest needs the row changes and the WAL. */
  private void beginChain(String folder, Opening opening) {
    if (segment.isPositive()
        && RowRecording.mayBeWhole(loop, vault, folder)
        && !new WalCommits(loop, vault, GatewayControl.rawFolder(folder)).keys().isEmpty()) {
      new ManifestChain(loop, vault, folder)
          .begin(
              new ManifestChain.Terms(
                  opening, segment.toMillis(), rehearsal.allowsMending(), freesRaw));
    }
  }

  private Opening open(String folder, SnapshotAttempts tries) {
    return tries.once(
        url(),
        folder,
        reader ->
            new Start(loop, vault, gateways, folder, reader, tries)
                .run(patience, mostAdded, rowChanges, copy, cluster.replicas()));
  }

  @Override
  public CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress) {
    return env.offload(
        () -> {
          Stop stop = stopOf(new CaptureStart(loop, vault, folder, opening), progress);
          try {
            return stop.run();
          } catch (RuntimeException error) {
            throw unlessAborted(folder, error);
          } finally {
            stopsEnded = stopsEnded.thenCombine(stop.ended(), (done, _) -> done);
          }
        });
  }

  @Override
  public CompletableFuture<Done> finishReading(Progress progress) {
    if (!stopsEnded.isDone()) {
      progress.update("digesting production's tables", 0, 0, "the capture is complete");
    }
    return stopsEnded.isDone() ? Futures.done() : Futures.back(env, stopsEnded);
  }

  @Override
  public CompletableFuture<Closing> salvage(Manifest capture, String folder, Progress progress) {
    return env.offload(
        () ->
            new ManifestChain(loop, vault, capture.folder()).isFinal()
                ? new SeamSalvage(loop, vault, capture, folder, progress)
                    .run(it -> stopOf(it, progress))
                : new Salvage(loop, vault, capture, folder, progress)
                    .run(
                        stopOf(new CaptureStart(loop, vault, folder, capture.opening()), progress),
                        limits));
  }

  private Stop stopOf(CaptureStart start, Progress progress) {
    return new Stop(
        start, url(), gateways, orderers, new LateScans(loop, cluster, vault), rehearsal, progress);
  }

  /** An abort ends the command's sessions first, and deletes the folder a moment later. */
  private RuntimeException unlessAborted(String folder, RuntimeException error) {
    if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
      return error;
    }
    var captures = new Captures(env, vault);
    int looks = Failure.is(Failure.Kind.FAILED, error) ? LOOKS_FOR_AN_ABORT : 1;
    for (int look = 0; look < looks; look++) {
      if (!loop.call(() -> captures.isLive(folder).exceptionally(_ -> true))) {
        return Failure.failed("another command has aborted the capture, and deleted it");
      }
      loop.call(() -> Futures.sleep(env, BETWEEN_LOOKS));
    }
    return error;
  }

  @Override
  public CompletableFuture<CaptureStatus> soFar(Manifest capture) {
    String folder = capture.folder();
    long now = env.wallMicros();
    return env.offload(
        () -> {
          CompletableFuture<Optional<String>> lost = gateways.rowChanges(vault, folder).whyLost();
          CompletableFuture<Optional<CaptureStatus.Lag>> lag =
              CompletableFuture.supplyAsync(
                  () -> new ChainLag(loop, vault, gateways, orderers).of(folder, now),
                  Thread::startVirtualThread);
          Beginning beginning = new CaptureStart(loop, vault, capture).beginning();
          var gaps =
              new ArrayList<>(
                  BypassAlarm.gaps(loop, vault, folder, () -> beginning.moment().snapshot()));
          var roster = Roster.of(loop, vault, gateways, folder, beginning);
          roster.gapsSoFar(capture.opening(), now, gaps::add);
          return new CaptureStatus(
              roster.countInto(capture).plusGaps(gaps),
              OffLoop.await(lost).orElse(null),
              lag.exceptionally(_ -> Optional.empty()).join().orElse(null));
        });
  }

  @Override
  public CompletableFuture<List<String>> recording() {
    return env.offload(gateways::folders);
  }

  @Override
  public CompletableFuture<Done> abandon(String folder) {
    return env.offload(
        () -> {
          gateways.abandon(folder);
          List<String> left = List.of();
          try {
            left = OwnSessions.end(url(), ServerUrl.applicationOf(folder));
            unchecked = null;
          } catch (Failure failure) {
            // The gateways let go once the folder is deleted, so this must not prevent that.
            unchecked = failure.getMessage();
            LOG.warn("could not end the capture's sessions, if any are left: {}", unchecked);
          }
          if (!left.isEmpty()) {
            throw Failure.failed(
                "production is not free of the capture yet, since this does not end: %s. Run this again."
                    .formatted(String.join(", ", left)));
          }
          return Done.DONE;
        });
  }

  @Override
  public Optional<String> unchecked() {
    return Optional.ofNullable(unchecked);
  }
}
