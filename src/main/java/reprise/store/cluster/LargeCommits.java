package reprise.store.cluster;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.HeapShare;

/**
 * Gives large commits the heap that a node's rows and other shares leave, in the order in which
 * they asked. A commit asks before each sending, since its arrival alone could fill the heap.
 */
final class LargeCommits {
  /** A commit is copied for the log, and for each voter and shard. */
  private static final int COPIES = 8;

  /** What a row's objects add to a copy, on average. */
  private static final int ROW_BYTES = 24;

  private static final int HEAP_PER_COMMIT_BYTE = 12;

  /** A client that is lost keeps its place this long, beside the time to send its commit. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long SLOWEST_NANOS_PER_BYTE = 200;

  record Ask(long transaction, long bytes, long rows) {
    long weight() {
      return bytes + rows * ROW_BYTES;
    }
  }

  private record Place(long weight, long untilNanos) {}

  private final Env env;
  private final Map<Long, Place> queue = new LinkedHashMap<>();

  /** The transactions of the commits that are in the heap. Their places do not lapse. */
  private final Set<Long> arrived = new HashSet<>();

  LargeCommits(Env env) {
    this.env = env;
  }

  /**
   * Whether it may be sent now, given the heap that the fullest node's rows take. Otherwise it must
   * ask again. Throws if it would not fit alone.
   */
  boolean admit(Ask ask, long rowHeapBytes) {
    if (arrived.contains(ask.transaction)) {
      return false;
    }
    long taken = HeapShare.VERSIONS.of(env) + HeapShare.KEYS.of(env) + HeapShare.LOG.of(env);
    // The fuller a heap, the harder it is to find space for a large array.
    long slack = Math.max(0, rowHeapBytes - env.heapBytes() / 4) * 3 / 4;
    long room = (env.heapBytes() - taken - rowHeapBytes - slack) / COPIES;
    long most = Math.min(env.heapBytes() / HEAP_PER_COMMIT_BYTE, room * ask.bytes / ask.weight());
    if (ask.bytes > most) {
      queue.remove(ask.transaction);
      throw Failure.badInput(
          "a transaction may write at most %d MiB of such rows to this store, as full as it is. Use smaller transactions, or raise its nodes' heap_mib"
              .formatted(most >> 20));
    }
    long now = env.nanoTime();
    queue
        .entrySet()
        .removeIf(
            place -> now - place.getValue().untilNanos > 0 && !arrived.contains(place.getKey()));
    long until = now + PATIENCE.toNanos() + ask.weight() * SLOWEST_NANOS_PER_BYTE;
    queue.put(ask.transaction, new Place(ask.weight(), until));
    long ahead =
        queue.entrySet().stream()
            .takeWhile(place -> place.getKey() != ask.transaction)
            .mapToLong(place -> place.getValue().weight)
            .sum();
    return ahead + ask.weight() <= room;
  }

  /** Keeps a commit's place, if it has one, just until it is answered. */
  void keepUntil(long transaction, CompletableFuture<?> answer) {
    if (!queue.isEmpty() && queue.containsKey(transaction)) {
      arrived.add(transaction);
      answer.whenComplete(
          (_, _) -> {
            arrived.remove(transaction);
            queue.remove(transaction);
          });
    }
  }
}
