package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.consensus.Entry;
import reprise.store.consensus.Log;
import reprise.store.kv.Ledger;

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
  private long ticksToCheckpoint;
  private boolean checkpointing;
  private boolean shrunk;
  private boolean failed;

  /** How large the log may grow during this checkpoint, not counting its images. */
  private long mostLogBytes;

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
  }

  /** A shard would have to build rows at a start that are gone by now, and might not fit them. */
  void noteShrunk(boolean ofShard) {
    shrunk |= ofShard;
  }

  /** One that is overdue by an eighth of the spare log waits for no pause. */
  void tick() {
    long excess = log.bytes() - dueAt();
    boolean overdue = !failed && excess > tuning.spareLogBytes() / 8;
    if (!checkpointing && (--ticksToCheckpoint <= 0 ? shrunk || excess > 0 : overdue)) {
      begin();
    }
    shrunk = false;
  }

  /**
   * Whether commits must wait, because they have filled the log before the checkpoint could end.
   */
  boolean isBehind() {
    return checkpointing && log.bytes() > mostLogBytes + ledger.bulkBytes();
  }

  private long dueAt() {
    return tuning.spareLogBytes() + ledger.bulkBytes() * 3 / 2;
  }

  private void begin() {
    ticksToCheckpoint = TICKS_BETWEEN_CHECKPOINTS;
    failed = true;
    long eighth = tuning.spareLogBytes() / 8;
    mostLogBytes = Math.max(dueAt() + eighth, log.bytes()) + eighth;
    if (!ledger.beginCheckpoint(Entry.MAX_BYTES - Batcher.BATCH_BYTES)) {
      LOG.warn("the log cannot be shortened until an old snapshot is released");
      return;
    }
    long origin = batcher.lastOrigin();
    checkpointing = true;
    LOG.info("checkpoint begun at entry {}, with {} bytes of log", origin, log.bytes());
    CompletableFuture<Done> copied =
        shards.walk(
            ShardCalls.IMAGE,
            ledger.timestamp(),
            tuning.imageBytes(),
            1,
            image -> continuing(origin, () -> ledger.addImage(image)));
    Futures.detach(
        env,
        copied
            .thenCompose(_ -> continuing(origin, ledger::completeCheckpoint))
            .handle(
                (_, error) -> {
                  checkpointing = false;
                  failed = error != null;
                  if (error == null) {
                    LOG.info("checkpoint at entry {} is complete", origin);
                  } else if (Failure.unwrap(error) instanceof Failure) {
                    LOG.info("checkpoint abandoned: {}", Failure.describe(error));
                  } else {
                    throw new IllegalStateException(error);
                  }
                  return true;
                }));
  }

  private CompletableFuture<Done> continuing(long origin, Runnable step) {
    if (batcher.isStopped() || origin != batcher.lastOrigin()) {
      return failedFuture(Failure.failed("the store was reset, or its sequencer changed"));
    }
    step.run();
    CompletableFuture<Done> confirmed = batcher.gather();
    batcher.flushIfAwaited();
    return confirmed;
  }
}
