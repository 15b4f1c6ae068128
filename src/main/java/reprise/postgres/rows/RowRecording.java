package reprise.postgres.rows;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.runtime.RpcClient;
import reprise.vault.Vault;

/** The commands' side of a {@link RowRecorder}. No failure here fails a capture. */
public record RowRecording(OffLoop loop, Vault vault, RpcClient gateway, String folder) {
  private static final Logger LOG = LoggerFactory.getLogger(RowRecording.class);
  private static final String BEGUN = "postgres/rows/begun";
  private static final Duration FOR_WRITERS = Duration.ofSeconds(20);
  private static final Duration GLANCE = Duration.ofSeconds(1);
  private static final Duration ANSWER = Duration.ofSeconds(CaptureSource.PATIENCE_SECONDS);

  /**
   * Comes before the capture's first snapshot, and holds up no client. Returns why it could not
   * begin, or nothing.
   */
  public String begin(Database database, Duration patience) {
    if (!database.text("SHOW wal_level").equals("logical")) {
      return "wal_level is not logical";
    }
    long millis = Math.clamp(patience.toMillis(), 1000, FOR_WRITERS.toMillis());
    var start = new RowRecorder.Start(folder, millis);
    String why =
        loop.call(
            () ->
                gateway
                    .callPatiently(RowRecorder.START, start, ANSWER.plusMillis(millis))
                    .exceptionally(Failure::describe));
    if (why.isEmpty()) {
      loop.put(vault, folder, BEGUN, new byte[0]);
      LOG.warn("recording row changes too, through a temporary replication slot");
    } else {
      LOG.warn("row changes are not recorded: {}", why);
    }
    return why;
  }

  /** Comes after the last snapshot, and may be repeated. Empty unless the changes are whole. */
  public Optional<RowLog> end() {
    if (has(BEGUN)) {
      RowLog.Seal seal =
          loop.once(vault, folder, RowLog.SEAL, RowLog.Seal.CODEC, this::verifiedSeal);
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
    return loop.start(() -> gateway.call(RowRecorder.INQUIRE, folder, GLANCE))
        .thenApply(
            it ->
                Optional.ofNullable(it.seal()).map(RowLog.Seal::lost).filter(why -> !why.isEmpty()))
        .exceptionally(
            error ->
                RpcClient.isRefusal(error)
                    ? Optional.of("the gateway that recorded them has stopped")
                    : Optional.empty());
  }

  private RowLog.Seal verifiedSeal() {
    RowLog.Seal seal = seal();
    return seal.lost().isEmpty() ? RowLog.verify(loop, vault, folder, seal) : seal;
  }

  private RowLog.Seal seal() {
    try {
      RowLog.Seal seal = null;
      while (seal == null) {
        seal = loop.call(() -> gateway.callPatiently(RowRecorder.SEAL, folder, ANSWER)).seal();
      }
      return seal;
    } catch (Failure failure) {
      return RowLog.Seal.lost("the gateway that recorded them does not answer");
    }
  }

  private boolean has(String key) {
    return loop.call(() -> vault.get(folder, key)).isPresent();
  }
}
