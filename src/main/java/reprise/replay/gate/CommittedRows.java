package reprise.replay.gate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.replay.RowChanges;
import reprise.replay.Stretches;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.vault.Vault;

/**
 * Production's rows for the commits that one attempt at a slice asks for. All of a gate's loops
 * share it. It keeps those of two {@link Stretches}, since no more run at once.
 */
final class CommittedRows {
  private static final int RANGE = 8192;
  private static final int KEPT_RANGES = 32;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private record Opened(Manifest capture, RowChanges.Index index, Stretches stretches) {}

  /** The commits that lie in both. */
  private record Part(long range, int stretch) {}

  private final Env env;
  private final RowChanges changes;
  private final CompletableFuture<Opened> opened;
  private final SequencedMap<Long, CompletableFuture<Long2LongOpenHashMap>> numbers =
      new LinkedHashMap<>(KEPT_RANGES, 0.75f, true);
  private final SequencedMap<Part, CompletableFuture<SortedMap<Long, byte[]>>> parts =
      new LinkedHashMap<>(KEPT_RANGES, 0.75f, true);

  /** It works on the loop {@code env}, whose vault that is. Any thread may use it. */
  CommittedRows(Env env, Vault vault, String captureName) {
    this.env = env;
    changes = new RowChanges(env, vault);
    opened =
        Futures.done()
            .thenComposeAsync(
                _ ->
                    patiently(
                        () -> new Captures(env, vault).get(captureName).thenCompose(this::open)),
                env);
  }

  /** Empty if the commit wrote nothing. */
  CompletableFuture<Optional<byte[]>> of(long position) {
    return opened.thenComposeAsync(
        it -> numbers(it, position).thenCompose(known -> rows(it, known, position)), env);
  }

  void prefetch(long position) {
    opened.thenAcceptAsync(it -> numbers(it, position), env);
  }

  private CompletableFuture<Opened> open(Manifest capture) {
    return changes
        .index(capture)
        .thenApply(
            index ->
                new Opened(
                    capture, index, new Stretches(index.blocks(), HeapShare.RUN_AHEAD.of(env))));
  }

  private CompletableFuture<Long2LongOpenHashMap> numbers(Opened it, long position) {
    CompletableFuture<Long2LongOpenHashMap> range =
        numbers.computeIfAbsent(
            rangeOf(position),
            from -> patiently(() -> changes.numbers(it.capture, from, from + RANGE)));
    if (numbers.size() > KEPT_RANGES) {
      numbers.pollFirstEntry();
    }
    return range;
  }

  private CompletableFuture<Optional<byte[]>> rows(
      Opened it, Long2LongOpenHashMap known, long position) {
    if (!known.containsKey(position)) {
      return completedFuture(Optional.empty());
    }
    int stretch = it.stretches.of(known.get(position));
    parts.keySet().removeIf(part -> Math.abs(part.stretch - stretch) > 1);
    CompletableFuture<SortedMap<Long, byte[]>> rows =
        parts.computeIfAbsent(
            new Part(rangeOf(position), stretch),
            _ -> {
              var wanted = new Long2LongOpenHashMap(known);
              wanted.values().removeIf((long number) -> it.stretches.of(number) != stretch);
              return patiently(() -> changes.read(it.index, wanted));
            });
    if (parts.size() > KEPT_RANGES) {
      parts.pollFirstEntry();
    }
    return rows.thenApply(found -> Optional.ofNullable(found.get(position)));
  }

  private static long rangeOf(long position) {
    return (position - 1) / RANGE * RANGE + 1;
  }

  private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> read) {
    return Futures.retry(env, PATIENCE, read);
  }
}
