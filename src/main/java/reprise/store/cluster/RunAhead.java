package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.util.concurrent.CompletableFuture;
import reprise.store.kv.ReplayAllowance;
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
  /** About what a commit takes in shards and ledger, and a row beside its key and value. */
  private static final int ROW_BYTES = 80;

  /** What each request is expected to write, until some have been judged. */
  private static final int FIRST_GUESS_BYTES = 64 << 10;

  /** Requests that wrote nothing vouch for this many times as many. */
  private static final int GROWTH = 8;

  private static final int PAGE = 256;

  final long attempt;

  private final long budget;

  /** The size of each unsaved commit, in pages of neighbouring positions. */
  private final Long2ObjectAVLTreeMap<Page> pages = new Long2ObjectAVLTreeMap<>();

  private long unsavedBytes;

  /** The first commit that is over the budget, with the unsaved ones before it. */
  private long firstBeyond = Long.MAX_VALUE;

  private long writtenBytes;
  private long firstJudged = Long.MAX_VALUE;
  private long saved;
  private long expectedEnd;
  private ReplayAllowance allowance = ReplayAllowance.NONE;
  private CompletableFuture<ReplayAllowance> next = new CompletableFuture<>();

  private static final class Page {
    final int[] bytes = new int[PAGE];
    long total;
  }

  RunAhead(long attempt, long budget) {
    this.attempt = attempt;
    this.budget = budget;
  }

  /** Completes once the allowance is another, or at the next {@link #announce}. */
  CompletableFuture<ReplayAllowance> next(ReplayAllowance known) {
    return known.equals(allowance) ? next : completedFuture(allowance);
  }

  void announce() {
    CompletableFuture<ReplayAllowance> awaited = next;
    next = new CompletableFuture<>();
    awaited.complete(allowance);
  }

  void committed(long position, WriteSet writes) {
    if (position <= saved) {
      return;
    }
    Page page = pages.computeIfAbsent(position / PAGE, _ -> new Page());
    int offset = (int) (position % PAGE);
    if (page.bytes[offset] == 0) {
      int bytes = (int) Math.min(Integer.MAX_VALUE, ROW_BYTES + writes.bytes(ROW_BYTES));
      page.bytes[offset] = bytes;
      page.total += bytes;
      unsavedBytes += bytes;
      writtenBytes += bytes;
      if (unsavedBytes > budget && position < firstBeyond) {
        update();
      }
    }
  }

  void advance(long nowSaved, long judged) {
    saved = Math.max(saved, nowSaved);
    forgetSaved();
    firstJudged = Math.min(firstJudged, judged);
    double sample = judged - firstJudged + (double) budget / FIRST_GUESS_BYTES / GROWTH;
    double expected = budget * sample / (writtenBytes + (double) budget / GROWTH);
    expectedEnd = (long) (judged + Math.max(1, expected));
    update();
  }

  private void forgetSaved() {
    while (!pages.isEmpty() && pages.firstLongKey() < saved / PAGE) {
      unsavedBytes -= pages.remove(pages.firstLongKey()).total;
    }
    Page page = pages.get(saved / PAGE);
    for (int offset = 0; page != null && offset <= saved % PAGE; offset++) {
      unsavedBytes -= page.bytes[offset];
      page.total -= page.bytes[offset];
      page.bytes[offset] = 0;
    }
  }

  private void update() {
    firstBeyond = unsavedBytes > budget ? findFirstBeyond() : Long.MAX_VALUE;
    long limit = Math.min(expectedEnd, firstBeyond);
    if (limit != allowance.limit() || saved != allowance.saved()) {
      allowance = new ReplayAllowance(saved, limit);
      announce();
    }
  }

  /** Goes back from the newest, since the replay stops soon after it has passed the budget. */
  private long findFirstBeyond() {
    long excess = unsavedBytes - budget;
    var entries = pages.long2ObjectEntrySet();
    var newer = entries.iterator(entries.last());
    var entry = newer.previous();
    for (; entry.getValue().total < excess; entry = newer.previous()) {
      excess -= entry.getValue().total;
    }
    int offset = PAGE;
    while (excess > 0) {
      excess -= entry.getValue().bytes[--offset];
    }
    return entry.getLongKey() * PAGE + offset;
  }
}
