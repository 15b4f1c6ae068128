package reprise.replay.gate;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.replay.RowChanges;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Production's rows for the commits that one attempt at a slice asks for, read a range at a time.
 */
final class CommittedRows {
  private static final int RANGE = 8192;
  private static final int KEPT_RANGES = 32;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Env env;
  private final RowChanges changes;
  private final CompletableFuture<Manifest> capture;
  private final SequencedMap<Long, CompletableFuture<SortedMap<Long, byte[]>>> ranges =
      new LinkedHashMap<>(KEPT_RANGES, 0.75f, true);
  private boolean closed;

  CommittedRows(Env env, Vault vault, String captureName) {
    this.env = env;
    changes = new RowChanges(env, vault);
    capture = Futures.retry(env, PATIENCE, () -> new Captures(env, vault).get(captureName));
  }

  /** Empty if the commit wrote nothing. After {@link #close} it fails, so that no step starts. */
  CompletableFuture<Optional<byte[]>> of(long position) {
    return range(position)
        .thenApply(
            rows -> {
              if (closed) {
                throw Failure.failed("the attempt is over");
              }
              return Optional.ofNullable(rows.get(position));
            });
  }

  void prefetch(long position) {
    range(position);
  }

  void close() {
    closed = true;
  }

  private CompletableFuture<SortedMap<Long, byte[]>> range(long position) {
    CompletableFuture<SortedMap<Long, byte[]>> range =
        ranges.computeIfAbsent((position - 1) / RANGE * RANGE + 1, this::read);
    if (ranges.size() > KEPT_RANGES) {
      ranges.pollFirstEntry();
    }
    return range;
  }

  private CompletableFuture<SortedMap<Long, byte[]>> read(long from) {
    return capture.thenCompose(
        manifest ->
            Futures.retry(env, PATIENCE, () -> changes.between(manifest, from, from + RANGE)));
  }
}
