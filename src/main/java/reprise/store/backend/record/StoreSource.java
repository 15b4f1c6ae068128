package reprise.store.backend.record;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static reprise.store.cuts.Digests.rowData;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureStatus;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.IntactPrefix;
import reprise.capture.Manifest;
import reprise.capture.Salvaged;
import reprise.capture.Segments;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.StoreSnapshot;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/** Starts and stops captures of a store. Both ends are snapshots, so production never waits. */
public final class StoreSource implements CaptureSource {
  public static final String BACKEND = "store";

  /** How long a recorder or a gateway may stay away before it is given up. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  /** How long {@code status} waits for a node. */
  public static final Duration GLANCE = Duration.ofSeconds(1);

  /** Saved before the store forgets the window's end, so that a stop can be repeated. */
  private static final String CLOSING_KEY = "source/closing";

  /** Starts a key that has a time, in microseconds, at which a stop found the window open. */
  private static final String OPEN_AT = "source/open-at/";

  /** Starts a key that has the timestamp of the base. */
  private static final String BASE_AT = "source/base-at/";

  private static final String UNDATED =
      "its recording has ended without a stop, as after an abort or a rebuild of the store";

  private static final Codec<Closing> CLOSING = Codec.json(Closing.class);

  private static final String BASE_LOST =
      "the capture gave way: production changed more rows during the copy of its base than the"
          + " store can keep. Start it again, or raise heap_mib on the store's nodes";

  private static final String END_LOST =
      "the stop was held up, and production changed more rows meanwhile than the store can keep,"
          + " so the final state is unknown";

  /** The gateways in front of the store. */
  public interface Gateways {
    /**
     * Gives each incarnation on the roster its chance to seal, and returns their streams' names.
     */
    CompletableFuture<List<String>> seal(String folder, List<String> roster);

    /** Those of the incarnations that are known to have ended. */
    default CompletableFuture<List<String>> ended(List<String> incarnations) {
      return completedFuture(List.of());
    }
  }

  private final Env env;
  private final Storage storage;
  private final StoreAdmin admin;
  private final Vault vault;
  private final Clock clock;
  private final Gateways gateways;

  public <S extends Storage & StoreAdmin> StoreSource(
      Env env, S store, Vault vault, Clock clock, Gateways gateways) {
    this.env = env;
    this.storage = store;
    this.admin = store;
    this.vault = vault;
    this.clock = clock;
    this.gateways = gateways;
  }

  @Override
  public CompletableFuture<Opening> start(String folder) {
    return endForgottenWindow()
        .thenCompose(_ -> admin.identity())
        .thenCompose(
            identity ->
                admin.openWindow(folder).thenCompose(base -> saveBase(folder, identity, base)))
        .exceptionallyCompose(
            error ->
                abandon(folder)
                    .handle((_, _) -> error)
                    .thenCompose(CompletableFuture::failedFuture));
  }

  /**
   * A start makes its folder first, so a window without one outlived the recorders' data. That of a
   * stopped capture has come back with a backup of the store.
   */
  public CompletableFuture<Done> endForgottenWindow() {
    return admin
        .openFolder()
        .thenCompose(
            open ->
                open.isEmpty()
                    ? Futures.done()
                    : new Captures(env, vault)
                        .isRecording(open)
                        .thenCompose(yes -> yes ? Futures.done() : abandon(open)));
  }

  @Override
  public CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress) {
    return Agreement.chosen(vault, folder, CLOSING_KEY)
        .thenCompose(
            saved ->
                saved.isPresent() ? completedFuture(CLOSING.decode(saved.get())) : close(folder))
        .thenCompose(closing -> admin.unpin(folder).thenApply(_ -> closing))
        .thenCompose(
            closing -> new Segments(env, vault, folder).endProposing(0).thenApply(_ -> closing));
  }

  @Override
  public CompletableFuture<Closing> salvage(Manifest capture, String folder, Progress progress) {
    return vault
        .keys(capture.folder(), BASE_AT)
        .thenCompose(
            keys -> {
              if (keys.isEmpty()) {
                throw Salvaged.nothing(capture, "an earlier release or another back end made it");
              }
              long base = Long.parseLong(keys.getFirst().substring(BASE_AT.length()));
              return new IntactPrefix(env, vault, capture, base, folder).copy(progress);
            });
  }

  @Override
  public CompletableFuture<Done> abandon(String folder) {
    return admin
        .closeWindow(folder)
        .thenCompose(_ -> admin.unpin(folder))
        .exceptionallyCompose(
            error ->
                Failure.is(Failure.Kind.REFUSED, error) ? Futures.done() : failedFuture(error));
  }

  @Override
  public CompletableFuture<CaptureStatus> soFar(Manifest capture) {
    return gapsSoFar(capture).thenApply(gaps -> new CaptureStatus(capture.plusGaps(gaps)));
  }

  private CompletableFuture<List<Gap>> gapsSoFar(Manifest capture) {
    String folder = capture.folder();
    var captures = new Captures(env, vault);
    CompletableFuture<Boolean> undated =
        admin
            .openFolder()
            .thenCompose(
                open ->
                    open.equals(folder)
                        ? completedFuture(false)
                        : lastSeenOpen(folder).thenApply(Optional::isEmpty))
            .exceptionally(_ -> false)
            .applyToEither(Futures.sleep(env, GLANCE).thenApply(_ -> false), yes -> yes);
    return captures
        .unsealedStreams(capture)
        .thenCompose(gateways::ended)
        // One that was drained meanwhile has sealed.
        .thenCompose(
            ended ->
                captures
                    .unsealedStreams(capture)
                    .thenApply(open -> ended.stream().filter(open::contains)))
        .thenCombine(
            undated,
            (lost, yes) ->
                (yes
                        ? Stream.of(UNDATED)
                        : lost.map(it -> it + " has stopped with its stream unsealed"))
                    .map(
                        cause ->
                            Gap.since(
                                capture.opening(),
                                clock.wallMicros(),
                                yes ? Cause.PRODUCTION_LOST : Cause.UNSEALED,
                                cause))
                    .toList());
  }

  @Override
  public CompletableFuture<List<String>> recording() {
    return admin.openFolder().thenApply(folder -> folder.isEmpty() ? List.of() : List.of(folder));
  }

  private CompletableFuture<Opening> saveBase(String folder, String identity, StoreSnapshot base) {
    long opened = clock.wallMicros();
    // Sequences know no snapshots. Read after it, they are past every value in the base.
    CompletableFuture<Map<String, Long>> sequences = admin.sequences();
    return admin
        .digests(base)
        .thenCompose(
            tables ->
                sequences
                    .thenCompose(
                        last -> new BaseExport(env, storage, base, vault, folder).run(tables, last))
                    .thenApply(
                        parts -> new Opening(BACKEND, identity, opened, parts, rowData(tables))))
        .exceptionallyCompose(
            error -> whyCopyFailed(base, error).thenCompose(CompletableFuture::failedFuture))
        .thenCompose(
            opening ->
                admin
                    .unpin(folder)
                    .thenCompose(
                        _ ->
                            Futures.retry(
                                env,
                                PATIENCE,
                                () -> vault.put(folder, BASE_AT + base.timestamp(), new byte[0])))
                    .thenApply(_ -> opening));
  }

  /** A command that wakes from a pause first finds its calls timed out, which is not the reason. */
  private CompletableFuture<Throwable> whyCopyFailed(StoreSnapshot base, Throwable error) {
    return storage
        .scan(base, Storage.CATALOG, new byte[0], null, 1)
        .handle(
            (_, now) ->
                SnapshotTooOld.is(error) || (now != null && SnapshotTooOld.is(now))
                    ? Failure.failed(BASE_LOST)
                    : error);
  }

  /** The window ends at the last time at which a stop saw it open, whichever stop gets through. */
  private CompletableFuture<Closing> close(String folder) {
    long now = clock.wallMicros();
    return admin
        .openFolder()
        .thenCompose(
            open ->
                open.equals(folder)
                    ? vault.put(folder, OPEN_AT + now, new byte[0])
                    : Futures.done())
        .thenCompose(_ -> admin.closeWindow(folder))
        .thenCompose(
            window ->
                lastSeenOpen(folder)
                    .thenCompose(
                        end ->
                            close(
                                folder, window, end.orElseThrow(() -> Failure.refused(UNDATED)))));
  }

  private CompletableFuture<Optional<Long>> lastSeenOpen(String folder) {
    return vault
        .keys(folder, OPEN_AT)
        .thenApply(
            keys ->
                keys.stream()
                    .map(key -> Long.valueOf(key.substring(OPEN_AT.length())))
                    .max(Long::compare));
  }

  private CompletableFuture<Closing> close(
      String folder, StoreAdmin.ClosedWindow window, long closed) {
    var gaps = new ArrayList<Gap>();
    return gateways
        .seal(folder, window.roster())
        .thenCombine(
            admin
                .digests(window.end())
                .exceptionallyCompose(
                    error -> {
                      if (!SnapshotTooOld.is(error)) {
                        return failedFuture(error);
                      }
                      Instant end = Instant.EPOCH.plus(closed, ChronoUnit.MICROS);
                      gaps.add(new Gap(end, end, Cause.PRODUCTION_LOST, END_LOST));
                      return completedFuture(new TableDigests(new TreeMap<>()));
                    }),
            (streams, tables) ->
                new Closing(
                    streams, closed, rowData(tables), gaps, List.of(), window.commits(), List.of()))
        .thenCompose(
            closing -> Agreement.decide(env, vault, folder, CLOSING_KEY, CLOSING.encode(closing)))
        .thenApply(CLOSING::decode);
  }
}
