package reprise.replay.coordinator;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.replay.Slicer;
import reprise.run.Checkpoint;
import reprise.runtime.Futures;

/**
 * Takes a run over its slice's end. Nothing after the cut starts until the rows have been compared
 * there and the answer is saved. The <i>tail</i> then runs until the slice's own transactions have
 * ended. Unless the database is {@link Slicer.Rewinding}, they have all ended at this cut, and the
 * run just stops here.
 */
final class SliceEnd {
  /** How far the tail first reaches: a sixth of a second, at 25,000 requests a second. */
  private static final long FIRST_TAIL = 4096;

  /** Each further reach costs a round of polls, so they grow. */
  private static final int GROWTH = 3;

  /** The rows of a longer tail would be too many to pass through the command. */
  private static final long LONGEST_REWOUND = 500_000;

  private static final long LARGEST_REWOUND_BYTES = 64 << 20;

  final Cut cut;

  private final Slicer.@Nullable Rewinding database;
  private final long last;
  private long horizon;

  SliceEnd(Cut cut, Slicer slicer) {
    database = slicer instanceof Slicer.Rewinding rewinding ? rewinding : null;
    this.cut = cut;
    last = cut.position() - 1;
    horizon = last;
  }

  boolean hasTail() {
    return database != null;
  }

  /** No step above this position may start. */
  long horizon(RunLedger ledger) {
    long judged = ledger.compared();
    boolean stillOpen = isCompared(ledger.saved().standing()) && ledger.settled() < last;
    if (stillOpen && judged >= horizon) {
      horizon = judged + Math.max(FIRST_TAIL, GROWTH * (judged - last));
    }
    return horizon;
  }

  boolean isReached(RunLedger ledger) {
    return ledger.compared() >= last;
  }

  /** Only the slice's own transactions hold a lane's mark back. */
  boolean isPassed(RunLedger ledger) {
    return hasTail()
        ? isCompared(ledger.standing()) && ledger.settled() >= last
        : isReached(ledger);
  }

  CompletableFuture<Done> compareIfReached(
      Job job, RunLedger ledger, Pacer pacer, Confirmations confirmations) {
    if (database == null || !isReached(ledger) || isCompared(ledger.standing())) {
      return Futures.done();
    }
    pacer.hold();
    return Futures.retry(job.env(), Job.PATIENCE, database::digests)
        .thenApply(cut.digests()::differences)
        // Once the attempt is over, the rows may be another command's.
        .thenCompose(
            differing ->
                (differing.isEmpty() ? Futures.done() : confirmations.next())
                    .thenApply(_ -> differing))
        .thenCompose(
            differing -> {
              // A later attempt may have got there first, and let the tail change the rows.
              if (!isCompared(ledger.standing())) {
                ledger.noteCut(differing);
              }
              return ledger.save();
            });
  }

  /** Takes the tail's commits back, so that the database can go on to the next slice. */
  CompletableFuture<Done> rewind(Job job, RowChanges changes) {
    Slicer.Rewinding store = database;
    return store == null || horizon == last || horizon - last > LONGEST_REWOUND
        ? Futures.done()
        : job.database()
            .writeAhead()
            .thenApply(room -> Math.min(room, LARGEST_REWOUND_BYTES))
            .thenCompose(
                most ->
                    changes
                        .between(job.capture(), cut.position(), horizon + 1, most)
                        .thenCompose(tail -> store.rewind(job.info().run(), tail.values(), most)));
  }

  private static boolean isCompared(Checkpoint.Standing standing) {
    return standing.differingAtCut() != null;
  }
}
