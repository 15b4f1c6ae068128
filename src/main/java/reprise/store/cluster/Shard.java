package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Callee;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Entry;
import reprise.store.consensus.Messages;
import reprise.store.consensus.Messages.Ack;
import reprise.store.consensus.Messages.Append;
import reprise.store.kv.LogRecord;
import reprise.store.kv.RowCache;
import reprise.store.kv.VersionedRows;

/**
 * Serves reads of one node's two partitions. It has no disk: it builds its rows from the committed
 * log, which the sequencer sends it.
 */
final class Shard {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
  private static final int ANSWER_BYTES = 1 << 20;
  private static final int MAX_WAITING = 100_000;
  private static final long NEGLIGIBLE_BYTES = 16 << 20;
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final Duration MEASURE_PAUSE = Duration.ofMillis(250);

  /** A read that waited longer has most likely been repeated, and its rows would only pile up. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(200);

  private final Env env;
  private final StoreLayout layout;
  private final int node;
  private final Tuning tuning;
  private final Int2ObjectMap<VersionedRows> partitions = new Int2ObjectArrayMap<>();

  /** The reads that are ahead of the log, by timestamp. */
  private final TreeMap<Long, List<CompletableFuture<Done>>> waiting = new TreeMap<>();

  /** The entries of the origin that the rows were built from, and of its last image. */
  private long originIndex;

  private long imagesEnd = UNKNOWN;
  private LookAhead lookAhead;

  /** Null unless the shard is looking ahead. */
  private LookAhead.@Nullable Bookmark bookmark;

  private int waitingReads;
  private long appliedIndex;
  private long appliedTerm;
  private long originTerm;
  private long timestamp;
  private long reads;
  private long rowBytes;
  private long latestBytes;

  /** The most that the latest rows have taken since the log's first origin, and since its last. */
  private long peakInLog;

  private long peakSinceOrigin;

  Shard(Env env, StoreLayout layout, int node, Tuning tuning) {
    this.env = env;
    this.tuning = tuning;
    this.lookAhead = new LookAhead(tuning, this::liveBytes);
    this.layout = layout;
    this.node = node;
  }

  CompletableFuture<Done> listen() {
    env.metrics().counter("store_reads", "Reads that this shard has taken.", () -> reads);
    env.metrics().gauge("store_shard_timestamp", "The last commit applied here.", () -> timestamp);
    env.metrics().gauge("store_row_bytes", "Row versions in memory.", () -> rowBytes);
    Futures.every(env, MEASURE_PAUSE, this::measure);
    Callee self = layout.shards().get(node);
    return new RpcServer(env)
        .answerAs(self.identity())
        .answer(Messages.APPEND, this::append)
        .on(
            ShardCalls.GET,
            it ->
                once(
                    it.snapshot(),
                    () ->
                        new ShardCalls.Values(
                            rows(it.partition())
                                .get(it.snapshot(), it.table(), it.keys(), ANSWER_BYTES))))
        .on(
            ShardCalls.SCAN,
            it ->
                once(
                    it.snapshot(),
                    () ->
                        rows(it.partition())
                            .scan(
                                it.snapshot(),
                                it.table(),
                                it.from(),
                                it.to(),
                                it.limit(),
                                ANSWER_BYTES)))
        .on(
            ShardCalls.DIGEST,
            it ->
                once(
                    it.timestamp(),
                    () -> rows(it.partition()).digest(it.timestamp(), it.from(), it.budget())))
        .on(
            ShardCalls.IMAGE,
            it ->
                once(
                    it.timestamp(),
                    () -> rows(it.partition()).image(it.timestamp(), it.from(), it.budget())))
        .on(
            ShardCalls.LAST_WRITE,
            it ->
                once(
                    it.snapshot(),
                    () ->
                        rows(it.partition())
                            .lastWrite(it.snapshot(), it.table(), it.keys().getFirst())))
        .on(ShardCalls.FETCH, it -> once(it.timestamp(), () -> fetch(it)))
        .on(
            ShardCalls.MEASURE,
            it -> once(it.timestamp(), () -> rows(it.partition()).measure(it.writes())))
        .on(ShardCalls.REACHED, wanted -> once(wanted, () -> timestamp))
        .answer(ShardCalls.KEPT, _ -> kept())
        .listen(self.address());
  }

  private <T> CompletableFuture<T> once(long reached, Supplier<T> read) {
    reads++;
    if (hasRows() && reached <= timestamp) {
      return completedFuture(read.get());
    } else if (waitingReads >= MAX_WAITING) {
      throw catchingUp();
    }
    var ready = new CompletableFuture<Done>();
    waiting.computeIfAbsent(reached, _ -> new ArrayList<>()).add(ready);
    waitingReads++;
    long asked = env.nanoTime();
    return ready.thenApply(
        _ -> {
          if (env.nanoTime() - asked > LONGEST_WAIT.toNanos()) {
            throw catchingUp();
          }
          return read.get();
        });
  }

  private List<RowCache.Fetched> fetch(ShardCalls.Fetch fetch) {
    VersionedRows rows = rows(fetch.partition());
    return fetch.keys().stream()
        .map(it -> rows.fetch(fetch.timestamp(), it.table(), it.key()))
        .toList();
  }

  private static Failure catchingUp() {
    return Failure.unreachable("the shard is catching up");
  }

  private VersionedRows rows(int partition) {
    return partitions.get(partition);
  }

  private Ack append(Append append) {
    if (isOfAnotherHistory(append)) {
      LOG.warn("the store was started afresh or restored, so the shard builds its rows again");
      partitions.clear();
      startOverAfter(0, 0);
    }
    if (append.previousIndex() > appliedIndex) {
      if (!append.beginsLog()) {
        return new Ack(0, false, appliedIndex);
      }
      startOverAfter(append.previousIndex(), append.previousTerm());
    }
    lookAhead.committed(append.commitIndex());
    for (Entry entry : append.entries()) {
      if (entry.index() == appliedIndex + 1) {
        take(entry);
      }
    }
    while (hasRows() && !waiting.isEmpty() && waiting.firstKey() <= timestamp) {
      List<CompletableFuture<Done>> ready = waiting.pollFirstEntry().getValue();
      waitingReads -= ready.size();
      ready.forEach(read -> read.complete(Done.DONE));
    }
    return appliedIndex < append.endIndex()
        ? new Ack(0, false, appliedIndex)
        : new Ack(0, true, append.endIndex());
  }

  private void startOverAfter(long index, long term) {
    imagesEnd = UNKNOWN;
    bookmark = null;
    lookAhead = new LookAhead(tuning, this::liveBytes);
    goOnAfter(index, term);
  }

  private void goOnAfter(long index, long term) {
    appliedIndex = index;
    appliedTerm = term;
  }

  private void take(Entry entry) {
    goOnAfter(entry.index(), entry.term());
    if (bookmark != null) {
      evictFor(entry, bookmark);
      return;
    }
    StoreRecords.forEach(entry, imagesEnd == UNKNOWN ? this::restore : this::apply);
    if (lookAhead.isDueAfter(appliedIndex, entry.payload().length)) {
      LOG.info("the rows at entry {} do not fit, so the shard looks ahead", appliedIndex);
      bookmark = new LookAhead.Bookmark(appliedIndex, appliedTerm);
      if (imagesEnd == UNKNOWN) {
        goOnAfter(originIndex, originTerm);
      }
    }
  }

  private void evictFor(Entry later, LookAhead.Bookmark from) {
    StoreRecords.forEach(
        later, record -> partitions.values().forEach(rows -> rows.evictFor(record)));
    if (lookAhead.endsAt(later.index())) {
      partitions.values().forEach(VersionedRows::sweep);
      lookAhead.finished();
      bookmark = null;
      goOnAfter(from.index(), from.term());
    }
  }

  /** Whether the sender's log lacks the last entry that was applied here. */
  private boolean isOfAnotherHistory(Append append) {
    long offset = appliedIndex - append.previousIndex();
    if (append.isInEraOf(appliedTerm)) {
      return false;
    } else if (offset < 0 || offset > append.entries().size()) {
      return appliedIndex > append.lastIndex();
    }
    return appliedTerm
        != (offset == 0 ? append.previousTerm() : append.entries().get((int) offset - 1).term());
  }

  /**
   * Images lack versions that were let go while they were taken. The log says which by their end.
   */
  private boolean hasRows() {
    return bookmark == null && appliedIndex >= imagesEnd;
  }

  private void apply(LogRecord record) {
    for (VersionedRows rows : partitions.values()) {
      rows.apply(record);
    }
    if (record instanceof LogRecord.Timed timed) {
      timestamp = timed.timestamp();
    }
    if (record instanceof LogRecord.Origin origin) {
      peakSinceOrigin = liveBytes();
      peakInLog = origin.empty() ? 0 : peakInLog;
    } else if (record instanceof LogRecord.ImagesComplete) {
      peakInLog = peakSinceOrigin;
    }
  }

  /**
   * Takes an origin and its images, and then goes back for the commits between them: there may be
   * too many of those to keep in memory. An origin is alone in its entry, and the end of its images
   * is last in one.
   */
  private void restore(LogRecord record) {
    switch (record) {
      case LogRecord.Origin origin -> {
        emptyPartitions();
        apply(origin);
        originIndex = appliedIndex;
        originTerm = appliedTerm;
        if (origin.empty()) {
          finishRestoring();
        }
      }
      case LogRecord.Image image ->
          partitions.values().forEach(rows -> image.pages().forEach(rows::restore));
      case LogRecord.ImagesComplete _ -> finishRestoring();
      default -> {}
    }
  }

  private void emptyPartitions() {
    for (int partition : layout.partitions()) {
      if (layout.holder(partition, 0) == node || layout.holder(partition, 1) == node) {
        partitions.put(
            partition,
            new VersionedRows(
                (table, key) -> layout.partitionOf(table, key) == partition,
                tuning.historyBytes()));
      }
    }
  }

  private void finishRestoring() {
    imagesEnd = appliedIndex;
    appliedIndex = originIndex;
    appliedTerm = originTerm;
    LOG.info("the shard has its rows as of timestamp {}", timestamp);
  }

  private void measure() {
    rowBytes = partitions.values().stream().mapToLong(VersionedRows::bytes).sum();
    latestBytes = liveBytes();
    peakSinceOrigin = Math.max(peakSinceOrigin, latestBytes);
    peakInLog = Math.max(peakInLog, peakSinceOrigin);
  }

  private long liveBytes() {
    return partitions.values().stream().mapToLong(VersionedRows::liveBytes).sum();
  }

  private ShardCalls.Kept kept() {
    long held = Math.max(rowBytes, latestBytes);
    return new ShardCalls.Kept(
        partitions.values().stream().mapToLong(VersionedRows::horizon).max().orElse(0),
        hasRows() && peakInLog > held + held / 4 + NEGLIGIBLE_BYTES);
  }
}
