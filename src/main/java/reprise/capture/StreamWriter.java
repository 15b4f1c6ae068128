package reprise.capture;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.vault.Vault;

/**
 * One gateway incarnation's stream of numbered, immutable blocks. Use it on one loop only.
 *
 * <p>A request whose key is more than a block behind goes into a block of late requests, so that
 * the key ranges of ordinary blocks stay narrow.
 */
public final class StreamWriter {
  public static final long BUFFER_BYTES = 64 << 20;
  private static final Duration CUT_AFTER = Duration.ofSeconds(1);
  private static final OrderKey BEFORE_ALL = new OrderKey(Long.MIN_VALUE, Long.MIN_VALUE);
  public static final String OVERFLOW =
      "requests were dropped because two recorders did not confirm them before the buffer filled";

  private final Env env;
  private final long bufferBytes;
  private final StreamUpload upload;
  private final SessionOrder order = new SessionOrder();
  private final Cutter ordinary = new Cutter(this::ordinaryCut);
  private final Cutter late = new Cutter(() -> {});
  private OrderKey highest = BEFORE_ALL;
  private OrderKey highestAtLastCut = BEFORE_ALL;
  private OrderKey lateBelow = BEFORE_ALL;
  private @Nullable CompletableFuture<Done> sealed;

  /** {@code name} is unique in the capture, and starts with the gateway's name. */
  public StreamWriter(Env env, Vault vault, String folder, String name) {
    this(env, vault, folder, name, BUFFER_BYTES);
  }

  /** {@code bufferBytes} bounds the memory of requests that are not confirmed yet. */
  public StreamWriter(Env env, Vault vault, String folder, String name, long bufferBytes) {
    this.env = env;
    this.bufferBytes = bufferBytes;
    upload = new StreamUpload(env, vault, folder, name);
  }

  public static CompletableFuture<Boolean> isSealed(Vault vault, String folder, String name) {
    return vault.get(folder, CaptureLayout.SEALS + name).thenApply(Optional::isPresent);
  }

  /**
   * Never waits. If the buffer is full, it drops the request, marks a gap and returns false. The
   * request must not change afterwards.
   */
  public boolean append(Request request) {
    requireOpen();
    if (!order.grows(request)) {
      markGap(Cause.DISORDER, "a session's requests were stamped out of order");
    }
    if (upload.backlogBytes() + ordinary.bytes() + late.bytes() >= bufferBytes) {
      markGap(Cause.OVERFLOW, OVERFLOW);
      return false;
    }
    add(request);
    return true;
  }

  /**
   * For a producer that can wait: drops nothing, and completes once there is room for the next
   * batch. The requests must not change afterwards.
   */
  public CompletableFuture<Done> appendAll(List<Request> requests) {
    requireOpen();
    requests.forEach(this::add);
    return upload.holdsAtMost(bufferBytes);
  }

  /** Takes the rows of the stream's commits, numbered by their timestamps. The seal lists them. */
  public ChangeWriter changes() {
    requireOpen();
    return upload.changes;
  }

  /**
   * Completes once the blocks that were cut so far are encoded, which takes several times their
   * size.
   */
  public CompletableFuture<Done> encoded() {
    return upload.encoded();
  }

  /**
   * Completes with how many blocks hold all that was appended by now. They are durable by then, if
   * it still {@link #isWhole}.
   */
  public CompletableFuture<Long> flush() {
    late.cut();
    ordinary.cut();
    return upload.flush();
  }

  /** Whether it has no gap so far. */
  public boolean isWhole() {
    return upload.isWhole();
  }

  /**
   * Completes once all that was appended so far is durable or in a gap, with the stream's blocks in
   * the order in which they were confirmed, less the first {@code known}.
   */
  public CompletableFuture<List<BlockInfo>> flush(int known) {
    late.cut();
    ordinary.cut();
    return upload.confirmedFrom(known);
  }

  /** Says that something was served unrecorded just now. */
  public void markGap(Cause code, String cause) {
    markGap(now(), code, cause);
  }

  /** Says that something may have been served unrecorded between then and now. */
  public void markGap(Instant since, Cause code, String cause) {
    requireOpen();
    upload.markGap(since, code, cause);
  }

  /**
   * Completes once all blocks and the seal are durable, however long the recorders are away. Fails
   * only if the capture was deleted. It may be repeated, and nothing may be appended after it.
   */
  public CompletableFuture<Done> seal() {
    if (sealed == null) {
      late.cut();
      ordinary.cut();
      sealed = upload.seal();
    }
    return sealed;
  }

  private void add(Request request) {
    OrderKey key = request.key();
    highest = key.compareTo(highest) > 0 ? key : highest;
    (key.compareTo(lateBelow) < 0 ? late : ordinary).add(request);
  }

  private void ordinaryCut() {
    lateBelow = highestAtLastCut;
    highestAtLastCut = highest;
  }

  private Instant now() {
    return CaptureLayout.instant(env.wallMicros());
  }

  private void requireOpen() {
    if (sealed != null) {
      throw new IllegalStateException("the stream is sealed");
    }
  }

  /** Gathers requests, and cuts a block when it is full or old. */
  private final class Cutter {
    private final Runnable afterCut;
    private @Nullable Batch batch;
    private Env.Timer timer = () -> {};

    Cutter(Runnable afterCut) {
      this.afterCut = afterCut;
    }

    void add(Request request) {
      if (batch == null) {
        batch = upload.begin();
        timer = env.schedule(CUT_AFTER, this::cut);
      }
      batch.add(request);
      if (batch.isFull()) {
        cut();
      }
    }

    void cut() {
      if (batch != null) {
        timer.cancel();
        upload.send(batch);
        batch = null;
        afterCut.run();
      }
    }

    long bytes() {
      return batch == null ? 0 : batch.bytes();
    }
  }
}
