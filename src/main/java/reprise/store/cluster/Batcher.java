package reprise.store.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.consensus.Leader;
import reprise.store.consensus.Log;
import reprise.store.kv.LogRecord;

/**
 * Packs a sequencer's records into log entries, and tells when they are confirmed. The records of
 * one turn of the loop become one entry.
 */
final class Batcher {
  /** How long commits that nobody waits for gather in one entry. */
  private static final Duration GATHERING = Duration.ofMillis(1);

  static final int BATCH_BYTES = 1 << 20;

  private final Env env;
  private final Leader leader;
  private final Log log;
  private final ArrayDeque<Unconfirmed> unconfirmed = new ArrayDeque<>();
  private final LongAdder entries;
  private final LongAdder entryNanos;

  private ByteWriter batch = new ByteWriter();
  private long batchTimestamp;
  private @Nullable CompletableFuture<Done> batchConfirmed;
  private boolean flushDue;
  private Env.@Nullable Timer gathering;
  private boolean stopped;

  /** {@code completedOrigin}, unless 0, is where the log may begin once this is confirmed. */
  private record Unconfirmed(
      long index,
      long timestamp,
      long completedOrigin,
      long began,
      CompletableFuture<Done> confirmed) {}

  Batcher(Env env, Leader leader, Log log, long timestamp) {
    this.env = env;
    this.leader = leader;
    this.log = log;
    this.batchTimestamp = timestamp;
    entries = env.metrics().events("store_entries", "Log entries that this sequencer confirmed.");
    entryNanos = env.metrics().events("store_entry_nanos", "Their time until two disks had them.");
  }

  /** An origin begins an entry. Call {@link #endEntryIfDue} before the next record. */
  void add(LogRecord record) {
    if (record instanceof LogRecord.Origin) {
      flush();
    }
    StoreRecords.write(record, batch);
    if (record instanceof LogRecord.Timed timed) {
      batchTimestamp = timed.timestamp();
    }
  }

  /** Ends an entry that is full, or whose last record begins or completes an origin. */
  void endEntryIfDue(LogRecord last) {
    boolean origin = last instanceof LogRecord.Origin;
    if (last instanceof LogRecord.ImagesComplete
        || (last instanceof LogRecord.Origin it && it.empty())) {
      append(origin, origin ? log.lastIndex() + 1 : log.lastOrigin());
    } else if (origin || batch.size() >= BATCH_BYTES) {
      append(origin, 0);
    }
  }

  /** The origin and all its images must be confirmed. */
  void dropBefore(long origin) {
    leader.dropBefore(origin);
  }

  /** {@code onConfirmed} hears each entry's last timestamp before those who wait for the entry. */
  void confirmCommitted(LongConsumer onConfirmed) {
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().index() <= leader.commitIndex()) {
      Unconfirmed entry = unconfirmed.remove();
      entries.increment();
      entryNanos.add(env.nanoTime() - entry.began());
      onConfirmed.accept(entry.timestamp());
      if (entry.completedOrigin() > 0) {
        dropBefore(entry.completedOrigin());
      }
      entry.confirmed().complete(Done.DONE);
    }
  }

  /** Flushes for the last time. */
  void stop() {
    flush();
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  void failUnconfirmed(Failure why) {
    unconfirmed.forEach(entry -> entry.confirmed().completeExceptionally(why));
  }

  /** Completes once all records so far are confirmed. */
  CompletableFuture<Done> gather() {
    if (batch.size() == 0) {
      return unconfirmed.isEmpty() ? Futures.done() : unconfirmed.getLast().confirmed();
    }
    if (batchConfirmed == null) {
      batchConfirmed = new CompletableFuture<>();
    }
    if (!flushDue && gathering == null) {
      gathering = env.schedule(GATHERING, this::flush);
    }
    return batchConfirmed;
  }

  /** Ends the entry with this turn of the loop, if an answer waits for it. */
  void flushIfAwaited() {
    if (batchConfirmed != null && !flushDue) {
      flushDue = true;
      env.execute(
          () -> {
            flushDue = false;
            flush();
          });
    }
  }

  void flush() {
    if (batch.size() > 0 && !stopped) {
      append(false, 0);
    }
  }

  private void append(boolean origin, long completedOrigin) {
    CompletableFuture<Done> done =
        batchConfirmed == null ? new CompletableFuture<>() : batchConfirmed;
    byte[] payload = batch.toArray();
    if (batch.array().length > BATCH_BYTES) {
      batch = new ByteWriter();
    }
    batch.truncate(0);
    if (gathering != null) {
      gathering.cancel();
      gathering = null;
    }
    batchConfirmed = null;
    unconfirmed.add(
        new Unconfirmed(
            log.lastIndex() + 1, batchTimestamp, completedOrigin, env.nanoTime(), done));
    leader.append(origin, payload);
  }
}
