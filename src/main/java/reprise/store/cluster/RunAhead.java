package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import java.util.concurrent.CompletableFuture;
import reprise.store.kv.Allowance;
import reprise.store.kv.WriteSet;

/**
 * Slows one attempt of a replay, so that the versions that its tickets need stay within a budget.
 * There are two limits on a request's position:
 *
 * <ul>
 *   <li>The commits between the saved marks and it must be within the budget, since a later attempt
 *       may repeat the snapshots before them.
 *   <li>So must those that are expected between the judged requests and it, since its own snapshot
 *       is kept until they have run.
 * </ul>
 *
 * <p>Neither holds the first unsaved request back, so the replay always goes on.
 */
final class RunAhead {
  /** About what a written row takes in shards and ledger, beside its key and value. */
  private static final int ROW_BYTES = 80;

  /** What each request is expected to write, until some have been judged. */
  private static final int FIRST_GUESS_BYTES = 64 << 10;

  /** Requests that wrote nothing vouch for this many times as many. */
  private static final int GROWTH = 8;

  final long attempt;

  private final long budget;

  /** The size of each unsaved commit, by position, on either side of where the budget ends. */
  private final Long2LongRBTreeMap within = new Long2LongRBTreeMap();

  private final Long2LongRBTreeMap beyond = new Long2LongRBTreeMap();
  private long withinBytes;
  private long writtenBytes;
  private long firstJudged = Long.MAX_VALUE;
  private long saved;
  private long expectedEnd;
  private Allowance allowance = Allowance.NONE;
  private CompletableFuture<Allowance> next = new CompletableFuture<>();

  RunAhead(long attempt, long budget) {
    this.attempt = attempt;
    this.budget = budget;
  }

  /** Completes once the allowance is another, or at the next {@link #announce}. */
  CompletableFuture<Allowance> next(Allowance known) {
    return known.equals(allowance) ? next : completedFuture(allowance);
  }

  void announce() {
    CompletableFuture<Allowance> awaited = next;
    next = new CompletableFuture<>();
    awaited.complete(allowance);
  }

  void committed(long position, WriteSet writes) {
    if (position <= saved || within.containsKey(position) || beyond.containsKey(position)) {
      return;
    }
    long bytes = writes.bytes(ROW_BYTES);
    writtenBytes += bytes;
    if (beyond.isEmpty() || position < beyond.firstLongKey()) {
      within.put(position, bytes);
      withinBytes += bytes;
    } else {
      beyond.put(position, bytes);
    }
    update();
  }

  void advance(long nowSaved, long judged) {
    saved = Math.max(saved, nowSaved);
    firstJudged = Math.min(firstJudged, judged);
    double sample = judged - firstJudged + (double) budget / FIRST_GUESS_BYTES / GROWTH;
    double expected = budget * sample / (writtenBytes + (double) budget / GROWTH);
    expectedEnd = (long) (judged + Math.max(1, expected));
    update();
  }

  private void update() {
    while (!within.isEmpty() && within.firstLongKey() <= saved) {
      withinBytes -= within.remove(within.firstLongKey());
    }
    while (!beyond.isEmpty() && beyond.firstLongKey() <= saved) {
      beyond.remove(beyond.firstLongKey());
    }
    while (!beyond.isEmpty() && withinBytes <= budget) {
      withinBytes += move(beyond.firstLongKey(), beyond, within);
    }
    while (withinBytes > budget) {
      withinBytes -= move(within.lastLongKey(), within, beyond);
    }
    long limit = beyond.isEmpty() ? expectedEnd : Math.min(expectedEnd, beyond.firstLongKey());
    if (limit != allowance.limit() || saved != allowance.saved()) {
      allowance = new Allowance(saved, limit);
      announce();
    }
  }

  private static long move(long position, Long2LongRBTreeMap from, Long2LongRBTreeMap to) {
    long bytes = from.remove(position);
    to.put(position, bytes);
    return bytes;
  }
}
