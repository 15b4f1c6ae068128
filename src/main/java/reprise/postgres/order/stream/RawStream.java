package reprise.postgres.order.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.session.Intake;
import reprise.postgres.raw.Exchange;

/** A gateway's raw stream, whose next blocks other threads decode and assemble. */
public final class RawStream {
  private static final int BLOCKS_AHEAD = 3;

  /** {@code stalls} if it stands for a block that has to wait for a later segment. */
  private record Assembled(List<Intake.Arrival> arrivals, long horizon, boolean stalls) {}

  /** What it may read for one segment. Transactions that began after {@code end} are of no use. */
  private record Turn(StreamPart part, SurvivingRows survivors, long end) {}

  private final Intake intake;
  private final LongTransactionReader lookahead = new LongTransactionReader();
  private final ArrayDeque<CompletableFuture<Assembled>> ahead = new ArrayDeque<>();
  private CompletableFuture<Assembled> latest =
      CompletableFuture.completedFuture(new Assembled(List.of(), 0, false));
  private transient @Nullable Turn turn;
  private int requested;
  private int blocksLeft;
  private long horizon;

  // Assembly's own.
  private int blocks;
  private long records;
  private boolean locks;
  private transient @Nullable LateEnds lateEnds;

  public RawStream(Intake intake) {
    this.intake = intake;
  }

  /**
   * Begins to assemble what has become known. Transactions that began after {@code end} are of no
   * use.
   */
  public void extend(StreamPart part, SurvivingRows survivors, long end) {
    turn = new Turn(part, survivors, end);
    requested = blocks;
    blocksLeft = part.blocks().size() - blocks;
    lateEnds = null;
    readAhead();
  }

  /** At a pause, the first block that it may still read. */
  public int firstNeeded() {
    return lookahead.firstNeeded();
  }

  /** As of its last {@link #extend}. */
  public int blocksLeft() {
    return blocksLeft;
  }

  /**
   * Always reads on from the stream that is furthest behind, until that has no more. The order goes
   * no further than {@code limit}. No assembly is running once this returns.
   */
  public static void merge(
      List<RawStream> streams, Ordering ordering, long limit, LongConsumer blocksDone) {
    long done = 0;
    var behind = new PriorityQueue<RawStream>(Comparator.comparingLong(stream -> stream.horizon));
    behind.addAll(streams);
    while (!behind.isEmpty() && !behind.element().waits()) {
      RawStream stream = behind.remove();
      if (!stream.ahead.isEmpty() && stream.horizon <= stream.turn().end) {
        ordering.advance(Math.min(stream.horizon, limit));
        Assembled block = OffLoop.await(stream.ahead.removeFirst());
        stream.readAhead();
        ordering.addAll(block.arrivals);
        stream.horizon = block.horizon;
        behind.add(stream);
        blocksDone.accept(++done);
      }
    }
    if (limit != Long.MAX_VALUE) {
      ordering.advance(behind.isEmpty() ? limit : Math.min(behind.element().horizon, limit));
      streams.forEach(RawStream::pause);
    }
  }

  /** Whether it has more to give, but only for a later segment. */
  private boolean waits() {
    return ahead.isEmpty() ? !turn().part.ends() : OffLoop.await(ahead.getFirst()).stalls;
  }

  private void pause() {
    latest =
        CompletableFuture.completedFuture(
            new Assembled(List.of(), OffLoop.await(latest).horizon, false));
    ahead.removeIf(it -> OffLoop.await(it).stalls);
  }

  private Turn turn() {
    return Objects.requireNonNull(turn);
  }

  private void readAhead() {
    Turn now = turn();
    int size = now.part.blocks().size();
    while (ahead.size() < BLOCKS_AHEAD && requested <= size) {
      latest =
          requested < size
              ? latest.thenCombineAsync(
                  now.part.block(requested), (previous, block) -> assemble(previous, block, now))
              : latest.thenApplyAsync(previous -> endPart(previous, now));
      requested++;
      ahead.addLast(latest);
    }
  }

  /** A block that the merge will not come to must leave the sessions as they are. */
  private Assembled assemble(Assembled previous, List<Exchange> block, Turn now) {
    if (previous.stalls || previous.horizon > now.end) {
      return previous;
    }
    LongTransactionReader.Stretch stretch =
        now.part.isDue(block) ? lookahead.rearrange(block, now.part) : null;
    if (stretch == null) {
      return new Assembled(List.of(), previous.horizon, true);
    }
    var arrivals = new ArrayList<>(intake.take(stretch.records(), now.survivors));
    locks = locks || arrivals.stream().anyMatch(Intake.Arrival::mayHoldAdvisoryLocks);
    if (locks && lateEnds == null) {
      lateEnds = new LateEnds(now.part.blocks().records(blocks), records);
    }
    blocks++;
    records += block.size();
    if (lateEnds != null) {
      arrivals.addAll(intake.take(lateEnds.after(records), now.survivors));
    }
    if (now.part.ends() && blocks == now.part.blocks().size()) {
      arrivals.addAll(intake.finish(now.survivors));
    }
    return new Assembled(arrivals, stretch.horizon(), false);
  }

  /** Follows the part's last block. */
  private Assembled endPart(Assembled previous, Turn now) {
    if (previous.stalls || previous.horizon > now.end) {
      return previous;
    }
    return now.part.ends()
        ? new Assembled(intake.finish(now.survivors), previous.horizon, false)
        : new Assembled(List.of(), Math.max(previous.horizon, now.part.horizon()), false);
  }
}
