package reprise.postgres.order.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.session.Intake;
import reprise.postgres.raw.Exchange;

/** A gateway's sealed raw stream, whose next blocks other threads decode and assemble. */
public final class RawStream {
  private static final int BLOCKS_AHEAD = 3;

  private record Assembled(List<Intake.Arrival> arrivals, long horizon) {}

  private final Iterator<CompletableFuture<List<Exchange>>> blocks;
  private final RecordSource stream;
  private final LongTransactionReader lookahead;
  private final Intake intake;
  private final long end;
  private final ArrayDeque<CompletableFuture<Assembled>> ahead = new ArrayDeque<>();
  private CompletableFuture<Assembled> latest =
      CompletableFuture.completedFuture(new Assembled(List.of(), 0));
  private long horizon;
  private long assembled;
  private @Nullable LateEnds lateEnds;

  /** Transactions that began after {@code end} are of no use. */
  public RawStream(RecordSource stream, Intake intake, long end) {
    this.stream = stream;
    blocks = stream.iterator();
    this.intake = intake;
    this.end = end;
    lookahead = new LongTransactionReader(stream.iterator());
    readAhead();
  }

  /** Always reads on from the stream that is furthest behind. */
  public static void merge(List<RawStream> streams, Ordering ordering, LongConsumer blocksDone) {
    long done = 0;
    var behind = new PriorityQueue<RawStream>(Comparator.comparingLong(stream -> stream.horizon));
    behind.addAll(streams);
    while (!behind.isEmpty()) {
      RawStream stream = behind.remove();
      if (!stream.ahead.isEmpty() && stream.horizon <= stream.end) {
        ordering.advance(stream.horizon);
        Assembled block = OffLoop.await(stream.ahead.removeFirst());
        stream.readAhead();
        ordering.addAll(block.arrivals);
        stream.horizon = block.horizon;
        behind.add(stream);
        blocksDone.accept(++done);
      }
    }
  }

  private void readAhead() {
    while (ahead.size() < BLOCKS_AHEAD && blocks.hasNext()) {
      CompletableFuture<List<Exchange>> block = blocks.next();
      boolean last = !blocks.hasNext();
      latest =
          latest.thenCombineAsync(block, (previous, records) -> assemble(previous, records, last));
      ahead.addLast(latest);
    }
  }

  /** A block that the merge will not come to must leave the sessions as they are. */
  private Assembled assemble(Assembled previous, List<Exchange> block, boolean last) {
    if (previous.horizon > end) {
      return previous;
    }
    LongTransactionReader.Stretch stretch = lookahead.rearrange(block);
    var arrivals = new ArrayList<>(intake.take(stretch.records()));
    assembled += block.size();
    if (lateEnds == null && arrivals.stream().anyMatch(Intake.Arrival::mayHoldAdvisoryLocks)) {
      lateEnds = new LateEnds(stream.records());
    }
    if (lateEnds != null) {
      arrivals.addAll(intake.take(lateEnds.after(assembled)));
    }
    if (last) {
      arrivals.addAll(intake.finish());
    }
    return new Assembled(arrivals, stretch.horizon());
  }
}
