package reprise.store.kv;

import org.jspecify.annotations.Nullable;

/** Takes hints at the reads that will soon come. */
public interface Prefetcher {
  void prefetch(String table, byte[] key);

  /** For a {@link RowSource#scanIntegers}. */
  void prefetchIntegers(String table, byte[] from, byte @Nullable [] to);
}
