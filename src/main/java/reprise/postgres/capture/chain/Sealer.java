package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Lease;
import reprise.capture.SealedStream;
import reprise.gateway.Incarnation;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.capture.roster.Roster;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalFollower;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Stretch;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Adds manifests to a recording's chain, on the gateway that follows the WAL. It keeps nothing that
 * the next gateway could not find again, and holds nothing on production while it waits. A round
 * that fails is repeated from a new seam. What it leaves unsealed, the stop takes.
 */
final class Sealer {
  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);
  private static final Duration REST = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration FOR_A_GATEWAY = Duration.ofSeconds(15);
  private static final Duration NOTICEABLE = Duration.ofSeconds(5);

  /** After reading the catalog it rests this many times as long, up to a limit. */
  private static final int RESTS_PER_READING = 10;

  private static final Duration LONGEST_REST = Duration.ofSeconds(15);

  /** {@code after} and {@code nextXid} are as in a manifest. {@code lsn} is behind its commits. */
  private record Moment(Snapshot snapshot, long after, long nextXid, long lsn) {}

  private record Delay(String cause, long since) {}

  private final Sealers gateway;
  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String raw;
  private final WalFollower wal;
  private final ManifestChain chain;
  private final StopNotice stop;
  private final Lease lease;

  /** Null unless the last round succeeded. */
  private @Nullable SegmentManifest newest;

  private @Nullable CatalogWatch catalog;
  private volatile long sealedAt = System.nanoTime();
  private volatile @Nullable Delay delay;
  private String complaint = "";

  Sealer(Sealers gateway, String folder, WalFollower wal) {
    this.gateway = gateway;
    this.folder = folder;
    this.wal = wal;
    loop = gateway.loop;
    vault = gateway.vault;
    raw = GatewayControl.rawFolder(folder);
    chain = new ManifestChain(loop, vault, folder);
    stop = new StopNotice(loop, vault, folder);
    lease = new Lease(loop.env(), vault, folder);
  }

  /** Zero unless this is the one that seals. */
  Duration lag() {
    return wal.leads() ? Duration.ofNanos(System.nanoTime() - sealedAt) : Duration.ZERO;
  }

  String delay() {
    Delay now = delay;
    return now != null && wal.leads() && System.nanoTime() - now.since > NOTICEABLE.toNanos()
        ? now.cause
        : "";
  }

  /** Returns when the capture no longer records. */
  void run() {
    CaptureStart start = null;
    ManifestChain.Terms terms = null;
    for (long due = 0; isRecording(); ) {
      try {
        if (terms == null || start == null) {
          terms = chain.terms().orElse(null);
          if (terms != null) {
            start = new CaptureStart(loop, vault, folder, terms.opening());
            sealedAt = System.nanoTime();
            due = sealedAt + Duration.ofMillis(terms.millis()).toNanos();
          }
        } else if (!wal.leads()) {
          forget();
        } else if (System.nanoTime() - due >= 0) {
          due = System.nanoTime() + Duration.ofMillis(terms.millis()).toNanos();
          Duration reading = round(start, terms);
          due += Math.min(RESTS_PER_READING * reading.toNanos(), LONGEST_REST.toNanos());
          delay = null;
          complaint = "";
        }
      } catch (RuntimeException error) {
        complain(Failure.describe(error));
        forget();
        sleep(REST);
      }
      long left = terms == null || !wal.leads() ? REST.toNanos() : due - System.nanoTime();
      sleep(Duration.ofNanos(Math.clamp(left, 0, REST.toNanos())));
    }
  }

  private void forget() {
    newest = null;
    catalog = null;
  }

  private void complain(String why) {
    if (!why.equals(complaint)) {
      LOG.info("no further segment is sealed for now: {}", why);
    }
    complaint = why;
    delay = new Delay(why, sealedAt);
  }

  /** Recorders that are away say nothing about it. */
  private boolean isRecording() {
    return loop.call(
        () -> lease.holds().exceptionally(error -> !Failure.is(Failure.Kind.REFUSED, error)));
  }

  /** Returns how long it has read production's catalog for. */
  private Duration round(CaptureStart start, ManifestChain.Terms terms) {
    requireDemand();
    SegmentManifest before = newest != null ? newest : chain.newest().orElse(null);
    CatalogWatch watch =
        catalog != null ? catalog : new CatalogWatch(start, gateway, before == null);
    long began = System.nanoTime();
    Moment seam;
    List<Stretch> streams;
    Moment bound;
    long reloadedAt;
    try (var production = new Database(gateway.url)) {
      if (!production.serverIdentity().equals(start.opening.database())) {
        throw Failure.failed("production was restarted or replaced");
      }
      seam = look(production);
      requireDemand();
      if (before != null && !ManifestChain.follows(seam.snapshot, before)) {
        throw Failure.failed(GatewayControl.SET_BACK);
      }
      streams =
          flush(start, seam.after, terms.millis()).stream()
              .map(it -> ManifestChain.beyond(before, it))
              .toList();
      bound = look(production);
      reloadedAt = Surroundings.loadTime(production);
    }
    List<String> jumps = loop.call(() -> vault.keys(folder, ClockJumps.KEYS));
    List<String> walParts = walParts(before, bound.lsn);
    RowPrefix rows =
        await(
            "the row changes are behind production, or lost",
            () -> RowPrefix.of(loop, vault, folder).filter(it -> it.position() >= bound.lsn));
    CatalogWatch.Reading reading =
        watch.after(new WalCommits(loop, vault, raw).only(walParts), reloadedAt);
    RowLog.Seal log = rows.asWhole(reading.keys());
    requireCopies(log, before == null ? null : before.rows());
    var manifest =
        new SegmentManifest(
            before == null ? 0 : before.number() + 1,
            seam.snapshot,
            seam.after,
            bound.snapshot,
            seam.nextXid,
            streams,
            log,
            walParts,
            jumps,
            reading.changed(),
            terms.mends(),
            null,
            false);
    SegmentManifest agreed = chain.propose(manifest);
    newest = agreed;
    // What a rival has sealed, this one has not watched.
    boolean won =
        agreed.after() == manifest.after()
            && agreed.streams().equals(streams)
            && agreed.walParts().equals(walParts);
    catalog = won ? watch : null;
    sealedAt = began;
    loop.env().execute(() -> Futures.detach(loop.env(), gateway.orderers.keepOne(folder)));
    new RawFreeing(start, gateway.cluster, terms.freesRaw()).after(agreed);
    return reading.took();
  }

  private void requireDemand() {
    if (stop.isGiven()) {
      throw Failure.failed("a stop has begun");
    }
    Generations.Origin standing = new Generations(chain).standing();
    if (!standing.isLive()) {
      throw Failure.failed(standing.cause());
    }
  }

  /** It takes no lock and no transaction ID. */
  private static Moment look(Database production) {
    Snapshot snapshot = CaptureBoundary.freeze(production);
    long after = CaptureBoundary.clock(production);
    production.execute("COMMIT");
    return new Moment(
        snapshot,
        after,
        snapshot.xmax() + CaptureBoundary.unlisted(production, snapshot),
        production.endOfLastRecord());
  }

  /** Each stream from its first block. A reader is long once it has outlasted a segment. */
  private List<Stretch> flush(CaptureStart start, long time, long segmentMillis) {
    List<String> roster = Roster.streamsOf(loop, vault, folder, start.beginning());
    var stretches = new ConcurrentHashMap<String, Stretch>();
    roster.forEach(stream -> ended(stream).ifPresent(it -> stretches.put(stream, it)));
    var broken = new ConcurrentSkipListSet<String>();
    var enough = new CompletableFuture<Done>();
    Consumer<GatewayControl.Flushed> take =
        it -> {
          if (it.whole()) {
            List<String> blocks = SealedStream.firstBlocks(it.stream(), it.blocks());
            stretches.putIfAbsent(
                it.stream(), new Stretch(it.stream(), blocks, it.blocks(), it.horizon(), false));
          } else {
            broken.add(it.stream());
          }
          if (stretches.keySet().containsAll(roster)) {
            enough.complete(Done.DONE);
          }
        };
    var request = new GatewayControl.Flush(folder, time, time - 1000 * segmentMillis);
    loop.call(
        () ->
            Futures.all(
                    gateway.gateways().stream()
                        .map(it -> it.call(GatewayControl.FLUSH, request, FOR_A_GATEWAY))
                        .map(it -> it.thenAccept(take).handle((_, _) -> Done.DONE))
                        .toList())
                .thenApply(_ -> Done.DONE)
                .applyToEither(enough, done -> done));
    return roster.stream()
        .map(
            stream ->
                Optional.ofNullable(stretches.get(stream))
                    .orElseThrow(
                        () ->
                            broken.contains(stream)
                                ? gapIn(stream)
                                : Failure.failed(
                                    Incarnation.gatewayOf(stream)
                                        + " does not confirm its records")))
        .toList();
  }

  private Optional<Stretch> ended(String stream) {
    return loop.call(() -> SealedStream.read(vault, raw, stream))
        .map(
            seal -> {
              if (!seal.gaps().isEmpty()) {
                throw gapIn(stream);
              }
              return new Stretch(stream, seal.blocks(), seal.blocks().size(), Long.MAX_VALUE, true);
            });
  }

  private static Failure gapIn(String stream) {
    return Failure.failed("the records of " + Incarnation.gatewayOf(stream) + " have a gap");
  }

  /** A part may be listed though its writer never stored it twice. Verifying it repairs that. */
  private List<String> walParts(@Nullable SegmentManifest before, long lsn) {
    String from = before == null ? "" : chain.lastWalPart(before);
    String to = await("the WAL has not been read that far", () -> wal.partReaching(lsn));
    List<String> listed =
        new WalCommits(loop, vault, raw)
            .keys().stream()
                .filter(key -> key.compareTo(from) > 0 && key.compareTo(to) <= 0)
                .toList();
    return TwoCopies.among(loop, vault, raw, listed);
  }

  /** The stop does not read these parts again. */
  private void requireCopies(RowLog.Seal log, RowLog.@Nullable Seal earlier) {
    List<String> keys = new ArrayList<>(log.keysOfParts());
    keys.removeAll(earlier == null ? Set.of() : Set.copyOf(earlier.keysOfParts()));
    TwoCopies.require(loop, vault, folder, keys);
  }

  /** It looks less and less often. */
  private <T> T await(String cause, Supplier<Optional<T>> look) {
    long began = System.nanoTime();
    delay = new Delay(cause, began);
    while (true) {
      Optional<T> found = look.get();
      if (found.isPresent()) {
        delay = null;
        return found.get();
      }
      if (!wal.leads() || stop.isGiven() || !isRecording()) {
        throw Failure.failed(cause);
      }
      sleep(
          Duration.ofNanos(
              Math.clamp((System.nanoTime() - began) / 4, POLL.toNanos(), NOTICEABLE.toNanos())));
    }
  }

  private void sleep(Duration time) {
    loop.call(() -> Futures.sleep(loop.env(), time));
  }
}
