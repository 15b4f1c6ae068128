package reprise.runtime;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.ToIntFunction;

/**
 * Makes bounded caches, which evict on their callers' threads. What they evict is partly random, so
 * code that runs in the simulator uses none. See journal/bounded-caches.md.
 */
public final class Caches {
  private Caches() {}

  public static <K, V> Cache<K, V> ofSize(long entries) {
    return Caffeine.newBuilder().executor(Runnable::run).maximumSize(entries).build();
  }

  /** An entry that weighs more than the limit is not kept. */
  public static <K, V> Cache<K, V> ofWeight(long limit, ToIntFunction<K> weight) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(limit)
        .<K, V>weigher((key, _) -> weight.applyAsInt(key))
        .build();
  }
}
