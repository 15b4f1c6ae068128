package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.cluster.ShardCalls.Walk;
import reprise.store.consensus.Entry;
import reprise.store.consensus.Log;
import reprise.store.kv.Ledger;
import reprise.store.kv.PendingCheckpoint;
import reprise.store.kv.PendingCheckpoint.Place;
import reprise.store.kv.VersionedRows.Cursor;

/** Writes the state into the log again, rows from the shards, so that all before it can go. */
final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final int TICKS_BETWEEN_CHECKPOINTS = 25;

  private final Env env;
  private final Ledger ledger;
  private final Log log;
  private final Batcher batcher;
  private final ShardClient shards;
  private final Tuning tuning;
  private final int partitions;

  /** The last origin from before this term, if it has all its images. Otherwise 0. */
  private final long inheritedOrigin;

  private long ticksToCheckpoint;
  private boolean copying;
  private boolean shrunk;

  /** The ledger was too large for an origin. */
  private boolean refused;

  Checkpoints(
      Env env,
      Ledger ledger,
      Log log,
      Batcher batcher,
      ShardClient shards,
      Tuning tuning,
      long ticksToFirst) {
    this.env = env;
    this.ledger = ledger;
    this.log = log;
    this.batcher = batcher;
    this.shards = shards;
    this.tuning = tuning;
    this.ticksToCheckpoint = ticksToFirst;
    this.partitions = shards.layout.nodes().size();
    this.inheritedOrigin = ledger.checkpoint() == null ? log.lastOrigin() : 0;
  }

  /** A shard would have to build rows at a start that are gone by now, and might not fit them. */
  void noteShrunk(boolean ofShard) {
    shrunk |= ofShard;
  }

  /**
   * Call it while the sequencer serves. One overdue by an eighth of the spare log waits for no
   * pause.
   */
  void tick() {
    // The last sequencer may have been lost just as it completed a checkpoint.
    batcher.dropBefore(inheritedOrigin);
    if (!copying && (nextPlace() != null || (isDue() && begin()))) {
      copy();
    }
    shrunk = false;
  }

  /**
   * Whether commits must wait, because they have filled the log before a checkpoint could end. The
   * limit follows from the log alone, so no election and no failed try raises it.
   */
  boolean isBehind() {
    return !refused && excess() > tuning.spareLogBytes() / 4 + ledger.originBytes();
  }

  private boolean isDue() {
    long excess = excess();
    return --ticksToCheckpoint <= 0
        ? shrunk || excess > 0
        : !refused && excess > tuning.spareLogBytes() / 8;
  }

  /** How far the log is past the size at which a checkpoint is due, not counting its images. */
  private long excess() {
    PendingCheckpoint begun = ledger.checkpoint();
    long rows =
        begun == null
            ? ledger.bulkBytes() * 3 / 2
            : begun.priorBulkBytes() * 3 / 2 + ledger.bulkBytes();
    return log.bytes() - tuning.spareLogBytes() - rows;
  }

  /** Null unless there is a checkpoint to go on with. */
  private @Nullable Place nextPlace() {
    PendingCheckpoint begun = ledger.checkpoint();
    Place next = begun == null ? null : begun.next();
    return next != null && next.holdsFor(partitions) ? next : null;
  }

  private boolean begin() {
    ticksToCheckpoint = TICKS_BETWEEN_CHECKPOINTS;
    refused = !ledger.beginCheckpoint(Entry.MAX_BYTES - Batcher.BATCH_BYTES);
    if (refused) {
      LOG.warn("the log cannot be shortened until an old snapshot is released");
    } else {
      LOG.info("checkpoint begun at entry {}, with {} bytes of log", log.lastOrigin(), log.bytes());
    }
    return !refused;
  }

  private void copy() {
    long origin = log.lastOrigin();
    copying = true;
    Futures.detach(
        env,
        Futures.repeat(() -> copyNext(origin))
            .handle(
                (_, error) -> {
                  copying = false;
                  if (error == null) {
                    LOG.info("checkpoint at entry {} is complete", origin);
                  } else if (Failure.unwrap(error) instanceof Failure) {
                    LOG.info("checkpoint interrupted: {}", Failure.describe(error));
                  } else {
                    throw new IllegalStateException(error);
                  }
                  return true;
                }));
  }

  /** Returns whether there is more to do. */
  private CompletableFuture<Boolean> copyNext(long origin) {
    PendingCheckpoint begun = ledger.checkpoint();
    Place at = nextPlace();
    if (begun == null || at == null || at.partition() == partitions) {
      return continuing(origin, ledger::completeCheckpoint).thenApply(_ -> false);
    }
    return shards
        .image(new Walk(at.partition(), begun.timestamp(), tuning.imageBytes(), at.cursor()))
        .thenCompose(
            step -> {
              Cursor cursor = step.next();
              Place next =
                  cursor == null
                      ? new Place(partitions, at.partition() + 1, Cursor.START)
                      : new Place(partitions, at.partition(), cursor);
              return continuing(origin, () -> ledger.addImage(step.found(), next));
            })
        .thenApply(_ -> true);
  }

  private CompletableFuture<Done> continuing(long origin, Runnable step) {
    if (batcher.isStopped() || origin != log.lastOrigin()) {
      return failedFuture(Failure.failed("the store was reset, or its sequencer changed"));
    }
    step.run();
    CompletableFuture<Done> confirmed = batcher.gather();
    batcher.flushIfAwaited();
    return confirmed;
  }
}
