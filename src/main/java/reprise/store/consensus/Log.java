package reprise.store.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;

/**
 * One voter's copy of the log, in {@code log/ORIGIN/FIRST} files, with its tail in memory. It is
 * always an unbroken run of entries from an origin on. A disk error stops the node.
 */
public final class Log {
  static final String FOLDER = "log";

  private static final String TRASH = "trash";

  private static final int READ_BYTES = 1 << 20;

  /** Well within the time for which a client's commit is repeated. */
  private static final Duration LONGEST_SYNC = Duration.ofSeconds(10);

  private final Env env;
  private final Sizes sizes;
  private final LongConsumer onDamage;
  private final TreeMap<Long, LogSegment> segments = new TreeMap<>();
  private final Set<LogSegment> dirty = new LinkedHashSet<>();
  private final Long2ObjectOpenHashMap<Entry> cache = new Long2ObjectOpenHashMap<>();
  private long cachedBytes;
  private long firstIndex = 1;
  private long lastIndex;
  private long syncedIndex;

  /** Counts removals, so that a read or sync that overlapped one is not believed. */
  private long removals;

  private long syncBeganNanos;

  private CompletableFuture<Done> syncing = Futures.done();
  private @Nullable CompletableFuture<Done> nextSync;
  private CompletableFuture<Done> largeRead = Futures.done();
  private CompletableFuture<Done> trashEmptied = Futures.done();

  /**
   * @param segmentBytes when a new file begins
   * @param cacheBytes how much of the synced tail stays in memory
   * @param congestedBytes how much may be in memory, with what is not synced yet
   */
  public record Sizes(int segmentBytes, int cacheBytes, long congestedBytes) {}

  /** {@code onDamage} gets the index of an entry that no longer matches its checksum. */
  Log(Env env, Sizes sizes, LongConsumer onDamage) {
    this.env = env;
    this.sizes = sizes;
    this.onDamage = onDamage;
  }

  /** Reads the files, and drops everything from the first torn or damaged entry on. */
  CompletableFuture<Done> open() {
    env.disk().list(TRASH).forEach(item -> deleteLater(TRASH + "/" + item));
    var found = new ArrayList<LogSegment>();
    for (String folder : numbered(FOLDER)) {
      for (String file : numbered(FOLDER + "/" + folder)) {
        found.add(new LogSegment(env.disk(), Long.parseLong(folder), Long.parseLong(file)));
      }
    }
    return Futures.forEach(found, 1, this::recover)
        .thenCompose(
            _ -> {
              found.reversed().stream().filter(it -> !holds(it)).forEach(this::remove);
              if (!segments.isEmpty()) {
                segmentOf(lastIndex).truncateFrom(lastIndex + 1);
              }
              // What a killed process left in the page cache is not durable yet.
              dirty.addAll(segments.values());
              return sync();
            });
  }

  /** Leaves out what other programs put there. */
  private List<String> numbered(String folder) {
    return env.disk().list(folder).stream().filter(name -> name.matches("\\d{16}")).toList();
  }

  private boolean holds(LogSegment segment) {
    return Objects.equals(segments.get(segment.first), segment);
  }

  private CompletableFuture<Done> recover(LogSegment segment) {
    boolean begins = segments.isEmpty();
    if (begins ? segment.first != segment.origin || removals > 0 : segment.first != lastIndex + 1) {
      removals++;
      return Futures.done();
    }
    return Halt.onError(env, "cannot read the store's log", segment.readAll())
        .thenApply(
            contents -> {
              segment.recover(contents);
              if (segment.last() >= segment.first
                  && removals == 0
                  && (begins || segment.termAt(lastIndex) == lastTerm())) {
                segments.put(segment.first, segment);
                firstIndex = segments.firstKey();
                lastIndex = segment.last();
              } else {
                removals++;
              }
              return Done.DONE;
            });
  }

  public long firstIndex() {
    return firstIndex;
  }

  public long lastIndex() {
    return lastIndex;
  }

  /** The index of the latest origin, or 0. */
  public long lastOrigin() {
    return segments.isEmpty() ? 0 : segmentOf(lastIndex).origin;
  }

  public long bytes() {
    return segments.values().stream().mapToLong(LogSegment::bytes).sum();
  }

  int bytesOf(long index) {
    return segmentOf(index).bytesOf(index, index);
  }

  long syncedIndex() {
    return syncedIndex;
  }

  long cachedBytes() {
    return cachedBytes;
  }

  boolean congested() {
    return cachedBytes > sizes.congestedBytes();
  }

  /** Whether one sync has taken so long that the disk is taken to hang. */
  boolean hangs() {
    return !syncing.isDone() && env.nanoTime() - syncBeganNanos > LONGEST_SYNC.toNanos();
  }

  long lastTerm() {
    return termAt(lastIndex);
  }

  /** Known from the entry before the first, to the last. */
  public long termAt(long index) {
    return segments.isEmpty() ? 0 : segmentOf(Math.max(index, firstIndex)).termAt(index);
  }

  /** The entry must follow the last, or be an origin in an empty log. */
  void append(Entry entry) {
    if (segments.isEmpty() ? !entry.origin() : entry.index() != lastIndex + 1) {
      throw new IllegalStateException("entry " + entry.index() + " cannot follow " + lastIndex);
    }
    if (entry.origin() || segmentOf(lastIndex).bytes() >= sizes.segmentBytes()) {
      long origin = entry.origin() ? entry.index() : segmentOf(lastIndex).origin;
      segments.put(entry.index(), new LogSegment(env.disk(), origin, entry.index()));
      firstIndex = segments.firstKey();
    }
    lastIndex = entry.index();
    LogSegment segment = segmentOf(lastIndex);
    segment.append(entry);
    dirty.add(segment);
    cache.put(lastIndex, entry);
    cachedBytes += entry.weight();
  }

  /** Completes once every entry so far is durable. Calls during one sync share the next. */
  CompletableFuture<Done> sync() {
    if (dirty.isEmpty() && nextSync == null) {
      return syncing;
    }
    if (nextSync == null) {
      nextSync = new CompletableFuture<>();
    }
    CompletableFuture<Done> shared = nextSync;
    if (syncing.isDone()) {
      startSync(shared);
    }
    return shared;
  }

  private void startSync(CompletableFuture<Done> synced) {
    syncing = synced;
    syncBeganNanos = env.nanoTime();
    nextSync = null;
    long covered = lastIndex;
    long removalsBefore = removals;
    var flushed = Futures.all(dirty.stream().map(LogSegment::flush).toList());
    dirty.clear();
    Futures.detach(
        env,
        Halt.onError(env, "cannot write the store's log", flushed)
            .thenRun(
                () -> {
                  if (removals == removalsBefore) {
                    syncedIndex = covered;
                    evict();
                  }
                  if (nextSync != null) {
                    startSync(nextSync);
                  }
                  synced.complete(Done.DONE);
                }));
  }

  private void evict() {
    for (long index = oldestCached();
        index <= syncedIndex && cachedBytes > sizes.cacheBytes();
        index++) {
      uncache(index);
    }
  }

  private long oldestCached() {
    return lastIndex - cache.size() + 1;
  }

  private void uncache(long index) {
    cachedBytes -= cache.remove(index).weight();
  }

  /**
   * About a megabyte of entries from {@code from} on. It gives none if the log was cut meanwhile:
   * look at its bounds again.
   */
  public CompletableFuture<List<Entry>> read(long from, long upTo) {
    LogSegment segment = segmentOf(from);
    long oldestCached = oldestCached();
    if (from >= oldestCached) {
      var entries = new ArrayList<Entry>();
      long to = segment.lastWithin(from, upTo, READ_BYTES);
      for (long index = from; index <= to; index++) {
        entries.add(cache.get(index));
      }
      return completedFuture(entries);
    }
    return readFromDisk(segment, from, Math.min(upTo, oldestCached - 1));
  }

  /** Reads some synced entries from the disk, cached or not, and counts those that are intact. */
  CompletableFuture<Integer> check(long from, long upTo) {
    LogSegment segment = segmentOf(from);
    if (!onDisk(() -> segment.existsOn(env.disk()))) {
      throw new Halt("a file of the store's log has been deleted");
    }
    return readFromDisk(segment, from, upTo).thenApply(List::size);
  }

  /** Large entries take turns, since at a start every shard and the ledger ask for one at once. */
  private CompletableFuture<List<Entry>> readFromDisk(LogSegment segment, long from, long upTo) {
    long to = segment.lastWithin(from, upTo, READ_BYTES);
    long removalsBefore = removals;
    BooleanSupplier held = () -> removals == removalsBefore && from >= firstIndex;
    if (segment.bytesOf(from, to) <= READ_BYTES) {
      return readWhile(held, segment, from, to);
    }
    var read = largeRead.thenCompose(_ -> readWhile(held, segment, from, to));
    largeRead = read.handleAsync((_, _) -> Done.DONE, env);
    return read;
  }

  private CompletableFuture<List<Entry>> readWhile(
      BooleanSupplier held, LogSegment segment, long from, long to) {
    if (!held.getAsBoolean()) {
      return completedFuture(List.of());
    }
    return Halt.onError(env, "cannot read the store's log", segment.read(from, to))
        .thenApply(
            entries -> {
              if (held.getAsBoolean() && entries.size() <= to - from) {
                onDamage.accept(from + entries.size());
              }
              return held.getAsBoolean() ? entries : List.of();
            });
  }

  /** Removes the entries from {@code index} on. */
  void truncateFrom(long index) {
    removals++;
    while (!cache.isEmpty() && lastIndex >= index) {
      uncache(lastIndex--);
    }
    while (!segments.isEmpty() && segments.lastKey() >= index) {
      remove(segments.pollLastEntry().getValue());
    }
    if (segments.isEmpty()) {
      firstIndex = 1;
      lastIndex = 0;
    } else {
      lastIndex = index - 1;
      segmentOf(lastIndex).truncateFrom(index);
      dirty.add(segmentOf(lastIndex));
    }
    syncedIndex = Math.min(syncedIndex, lastIndex);
  }

  /** Removes the entries before an origin, which must be committed with all that it needs. */
  void dropBefore(long origin) {
    for (long index = oldestCached(); index < origin; index++) {
      uncache(index);
    }
    while (segments.firstKey() < origin) {
      LogSegment segment = segments.pollFirstEntry().getValue();
      if (segment.first == segment.origin) {
        remove(segment);
      } else {
        forget(segment);
      }
    }
    firstIndex = segments.firstKey();
  }

  private void forget(LogSegment segment) {
    segment.close();
    dirty.remove(segment);
  }

  /** An origin's segment takes its folder with it in one step, so no log begins in the middle. */
  private void remove(LogSegment segment) {
    forget(segment);
    String name =
        segment.first == segment.origin
            ? LogSegment.folder(segment.origin)
            : LogSegment.name(segment.origin, segment.first);
    String discarded = TRASH + "/" + Long.toHexString(env.random().nextLong());
    onDisk(
        () -> {
          env.disk().rename(name, discarded);
          return Done.DONE;
        });
    deleteLater(discarded);
  }

  /** Deleting large files takes too long for the loop. */
  private void deleteLater(String name) {
    Disk disk = env.disk();
    Callable<Done> delete =
        () -> {
          disk.delete(name);
          return Done.DONE;
        };
    trashEmptied =
        trashEmptied.thenCompose(
            _ ->
                Halt.onError(
                    env, "cannot delete an old part of the store's log", env.offload(delete)));
  }

  private LogSegment segmentOf(long index) {
    return Objects.requireNonNull(segments.floorEntry(index)).getValue();
  }

  static <T> T onDisk(Supplier<T> change) {
    try {
      return change.get();
    } catch (UncheckedIOException error) {
      throw new Halt("cannot write the store's log: " + error.getMessage());
    }
  }
}
