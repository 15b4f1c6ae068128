package reprise.capture;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** One gateway incarnation's stream of numbered, immutable blocks. Use it on one loop only. */
public final class StreamWriter {
  /** {@code name} is unique in the capture, and starts with the gateway's name. */
  public StreamWriter(Env env, Vault vault, String folder, String name) {}

  /** Never waits. If the buffer is full, the request is dropped and the stream has a gap. */
  public void append(Request request) {
    throw new UnsupportedOperationException("not built yet");
  }

  /**
   * For a producer that can wait: drops nothing, and completes once there is room for the next
   * batch. The requests must not change afterwards.
   */
  public CompletableFuture<Done> appendAll(List<Request> requests) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Says that something was served unrecorded just now. */
  public void markGap(String cause) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Says that something may have been served unrecorded between then and now. */
  public void markGap(Instant since, String cause) {
    throw new UnsupportedOperationException("not built yet");
  }

  /**
   * Completes once all blocks and the seal are durable, however long the recorders are away. Fails
   * only if the capture was deleted. It may be repeated, and nothing may be appended after it.
   */
  public CompletableFuture<Done> seal() {
    throw new UnsupportedOperationException("not built yet");
  }
}
