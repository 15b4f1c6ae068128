package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.RowChanges;
import reprise.replay.Stretches;
import reprise.runtime.Futures;

/**
 * Keeps an attempt within what production wrote next. The graph lets a transaction begin long
 * before its turn, and its snapshot and changes then stay until all the commits between have run.
 * So only the {@linkplain Stretches stretch} of the earliest unfinished request runs, and the next
 * one too if both fit in the database's {@link reprise.replay.TestDatabase#writeAhead}.
 */
final class WriteHorizon {
  private static final Logger LOG = LoggerFactory.getLogger(WriteHorizon.class);

  private final Job job;
  private final RowChanges changes;
  private RowChanges.@Nullable Sizes sizes;
  private @Nullable Stretches stretches;
  private long writeAhead = Long.MAX_VALUE;

  /** The position of the current stretch's last commit, or 0 if that has yet to be found. */
  private long currentEnd;

  private long horizon;

  WriteHorizon(Job job, RowChanges changes) {
    this.job = job;
    this.changes = changes;
  }

  /** No step above this position may start, but for the reads of transactions that have begun. */
  long position() {
    return horizon;
  }

  /** The database's, or {@code Long.MAX_VALUE} until that is known. */
  long writeAhead() {
    return writeAhead;
  }

  /** Takes the position of the earliest unfinished request, or less. One call at a time. */
  CompletableFuture<Done> advance(long earliest) {
    if (horizon == Long.MAX_VALUE || earliest <= currentEnd) {
      return Futures.done();
    }
    return (stretches == null ? load() : Futures.done())
        .thenCompose(_ -> moveTo(earliest))
        .exceptionally(
            error -> {
              // A replay needs only its plan, so it goes on if the capture cannot be read.
              if (!Failure.is(Failure.Kind.UNREACHABLE, error)) {
                LOG.warn("the sizes of later commits are unknown: {}", Failure.describe(error));
                horizon = Long.MAX_VALUE;
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> load() {
    return job.database()
        .writeAhead()
        .thenCompose(
            bytes -> {
              writeAhead = bytes;
              // Only seals tell the commits' sizes, and a following run began without them.
              return bytes == Long.MAX_VALUE || job.info().plan().growing()
                  ? Futures.done()
                  : changes
                      .sizes(job.capture())
                      .thenApply(
                          found -> {
                            sizes = found;
                            stretches = new Stretches(found.blocks(), bytes);
                            return Done.DONE;
                          });
            });
  }

  private CompletableFuture<Done> moveTo(long earliest) {
    RowChanges.Sizes known = sizes;
    Stretches all = stretches;
    if (known == null || all == null || all.isLast(0) || earliest > known.requests()) {
      horizon = Long.MAX_VALUE;
      return Futures.done();
    }
    return known
        .lastCommitBefore(earliest)
        .thenCompose(
            last -> {
              int first = all.of(last + 1);
              CompletableFuture<Long> end = endOf(known, all, first);
              return end.thenCombine(
                  all.runsWithNext(first) ? endOf(known, all, first + 1) : end,
                  (near, far) -> {
                    currentEnd = near;
                    horizon = Math.max(horizon, far);
                    return Done.DONE;
                  });
            });
  }

  private static CompletableFuture<Long> endOf(RowChanges.Sizes known, Stretches all, int stretch) {
    return all.isLast(stretch)
        ? completedFuture(Long.MAX_VALUE)
        : known.positionOf(all.end(stretch));
  }
}
