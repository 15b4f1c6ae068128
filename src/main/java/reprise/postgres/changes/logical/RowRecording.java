package reprise.postgres.changes.logical;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;
import reprise.vault.Vault;

/** The commands' side of a {@link RowRecorder}. Once begun, no failure here fails a capture. */
public record RowRecording(OffLoop loop, Vault vault, List<RpcClient> gateways, String folder) {
  private static final Logger LOG = LoggerFactory.getLogger(RowRecording.class);
  static final String BEGUN = "postgres/rows/begun";
  private static final String NO_ANSWER = "no gateway answers";
  private static final String NOT_OFFERED =
      """
      SELECT CASE WHEN current_setting('wal_level') <> 'logical' THEN 'wal_level is not logical'
        WHEN current_setting('server_version_num')::int < 140000 THEN 'they need PostgreSQL 14 or later'
        WHEN current_setting('server_encoding') <> 'UTF8' THEN 'the database''s encoding is not UTF8' END
      """;
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
  private static final Duration ANSWER = Duration.ofSeconds(CaptureSource.PATIENCE_SECONDS);

  /** Why the server has no row changes to give, whatever a start does, or else nothing. */
  public static String whyNotOffered(Database database) {
    return database.text(NOT_OFFERED);
  }

  /**
   * Comes before the capture's first snapshot, and holds up no client. Returns {@link
   * #whyNotOffered}. Refused if the server offers them, and it cannot begin.
   */
  public String begin(Database database, Duration patience) {
    String notOffered = whyNotOffered(database);
    if (!notOffered.isEmpty()) {
      if (database.text("SHOW wal_level").equals("logical")) {
        LOG.warn("row changes are not recorded: {}", notOffered);
      }
      return notOffered;
    }
    long millis = Math.max(patience.toMillis(), LEAST_PATIENCE.toMillis());
    var start = new RowRecorder.Start(folder, millis);
    String why =
        loop.call(
            () ->
                gateways
                    .getFirst()
                    .callPatiently(RowRecorder.START, start, ANSWER.plusMillis(millis)));
    if (!why.isEmpty()) {
      throw Failure.refused(
          "row changes cannot be recorded: %s. `reprise check` lists what they need. With --no-row-changes, a capture has no slices, and a write that bypasses the gateways is a gap"
              .formatted(why));
    }
    loop.put(vault, folder, BEGUN, new byte[0]);
    loop.call(this::inquire);
    LOG.warn("recording row changes too, through a temporary replication slot");
    return "";
  }

  /**
   * Comes after the last snapshot, and may be repeated. Empty unless the changes are whole.
   *
   * @param logged an LSN behind every commit that that snapshot sees, if one is known
   * @param verified the parts that a sealer has verified, if any
   */
  public Optional<RowLog> end(
      @Nullable Long logged, RowLog.@Nullable Seal verified, Supplier<RowKeys> keysNow) {
    if (has(BEGUN)) {
      RowLog.Seal seal =
          loop.once(
              vault,
              folder,
              RowLog.SEAL,
              RowLog.Seal.CODEC,
              () -> verifiedSeal(logged, verified, keysNow));
      if (!seal.lost().isEmpty()) {
        LOG.warn("the capture does without its row changes, which were lost: {}", seal.lost());
      }
    }
    return RowLog.open(loop, vault, folder);
  }

  /** Whether it has begun, and the recorders know of no loss. */
  public static boolean mayBeWhole(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(folder, BEGUN)).isPresent()
        && RowLog.whyLost(loop, vault, folder).isEmpty();
  }

  /** Why those that it began to record are lost by now. A silent gateway may still have them. */
  public CompletableFuture<Optional<String>> whyLost() {
    if (!has(BEGUN) || has(RowLog.SEAL)) {
      return CompletableFuture.completedFuture(RowLog.whyLost(loop, vault, folder));
    }
    return loop.start(this::inquire)
        .thenApply(losses -> losses.contains("") ? Optional.empty() : Optional.of(cause(losses)));
  }

  /** Has each gateway stand by. Gives why each takes them for lost, or nothing. */
  private CompletableFuture<List<String>> inquire() {
    return Futures.all(
        gateways.stream()
            .map(
                gateway ->
                    gateway
                        .call(RowRecorder.INQUIRE, folder, RowRecorder.GLANCE)
                        .thenApply(
                            it -> Optional.ofNullable(it.seal()).map(RowLog.Seal::lost).orElse(""))
                        .exceptionally(error -> RpcClient.isRefusal(error) ? NO_ANSWER : ""))
            .toList());
  }

  /** The gateway that was reading knows best. */
  private static String cause(List<String> losses) {
    return Collections.min(losses, Comparator.comparingInt(List.of(Slot.GONE, NO_ANSWER)::indexOf));
  }

  private RowLog.Seal verifiedSeal(
      @Nullable Long logged, RowLog.@Nullable Seal verified, Supplier<RowKeys> keysNow) {
    RowLog.Seal seal = seal();
    if (!seal.lost().isEmpty() && logged != null) {
      seal = storedUpTo(logged).map(it -> it.asWhole(keysNow.get())).orElse(seal);
    }
    return seal.lost().isEmpty() ? RowLog.verify(loop, vault, folder, seal, verified) : seal;
  }

  /** The slot may have been lost only after the window, as between two stops. */
  private Optional<RowPrefix> storedUpTo(long logged) {
    try {
      return RowPrefix.of(loop, vault, folder).filter(it -> it.position() >= logged);
    } catch (Failure damaged) {
      if (damaged.kind == Failure.Kind.UNREACHABLE) {
        throw damaged;
      }
      return Optional.empty();
    }
  }

  /** The first whole one. */
  private RowLog.Seal seal() {
    var first = new CompletableFuture<RowLog.Seal>();
    return loop.call(
        () ->
            Futures.all(gateways.stream().map(it -> lossAt(it, first)).toList())
                .thenCompose(
                    losses -> {
                      first.complete(RowLog.Seal.lost(cause(losses)));
                      return first;
                    })
                .applyToEither(first, seal -> seal));
  }

  private CompletableFuture<String> lossAt(
      RpcClient gateway, CompletableFuture<RowLog.Seal> whole) {
    return gateway
        .callPatiently(RowRecorder.SEAL, folder, ANSWER)
        .thenCompose(
            answer -> {
              RowLog.Seal seal = answer.seal();
              if (seal != null && seal.lost().isEmpty()) {
                whole.complete(seal);
              }
              return seal == null && !whole.isDone()
                  ? lossAt(gateway, whole)
                  : CompletableFuture.completedFuture(seal == null ? "" : seal.lost());
            })
        .exceptionally(_ -> NO_ANSWER);
  }

  private boolean has(String key) {
    return loop.call(() -> vault.get(folder, key)).isPresent();
  }
}
