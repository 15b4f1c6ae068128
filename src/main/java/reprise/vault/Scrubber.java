package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Protocol.Change;
import reprise.vault.Protocol.Name;

/**
 * Reads all of a recorder's durable blobs once a day, slowly. A read that finds damage has {@link
 * Repair} replace the copy, while the other two are still good.
 */
final class Scrubber {
  private static final Duration AFTER_START = Duration.ofMinutes(10);
  private static final Duration BETWEEN_PASSES = Duration.ofDays(1);
  private static final long BYTES_PER_SECOND = 8 << 20;

  /** What a read costs besides its bytes. */
  private static final long SEEK_BYTES = 64 << 10;

  private final Env env;
  private final BlobStore store;
  private long position;
  private long passes;

  Scrubber(Env env, BlobStore store) {
    this.env = env;
    this.store = store;
    env.metrics().counter("recorder_scrubs", "Passes that checked every blob", () -> passes);
  }

  void start() {
    env.schedule(AFTER_START, this::step);
  }

  private void step() {
    Futures.detach(env, checkNext().thenAccept(rest -> env.schedule(rest, this::step)));
  }

  /** Completes with how long to rest. */
  private CompletableFuture<Duration> checkNext() {
    SortedMap<Long, Change> left = store.changesAfter(position);
    if (left.isEmpty()) {
      position = 0;
      passes++;
      return completedFuture(BETWEEN_PASSES);
    }
    position = left.firstKey();
    Change change = left.firstEntry().getValue();
    return change.key() == null
        ? completedFuture(Duration.ZERO)
        : store
            .check(new Name(change.folder(), change.key()))
            .thenApply(
                read ->
                    Duration.ofSeconds(SEEK_BYTES + read.bytes().length)
                        .dividedBy(BYTES_PER_SECOND));
  }
}
