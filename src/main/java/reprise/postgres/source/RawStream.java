package reprise.postgres.source;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.block.Block;
import reprise.postgres.ordering.Intake;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.OffLoop;

/** A gateway's sealed raw stream, whose next blocks other threads decode and assemble. */
final class RawStream {
  private static final int BLOCKS_AHEAD = 3;

  private record Assembled(List<Intake.Arrival> arrivals, long horizon) {}

  private final Iterator<String> keys;
  private final Function<String, CompletableFuture<byte[]>> blocks;
  private final Intake intake;
  private final long end;
  private final ArrayDeque<CompletableFuture<Assembled>> ahead = new ArrayDeque<>();
  private CompletableFuture<Assembled> latest =
      CompletableFuture.completedFuture(new Assembled(List.of(), 0));
  private long horizon;

  /** Transactions that began after {@code end} are of no use. */
  RawStream(
      List<String> keys,
      Function<String, CompletableFuture<byte[]>> blocks,
      Intake intake,
      long end) {
    this.keys = keys.iterator();
    this.blocks = blocks;
    this.intake = intake;
    this.end = end;
    readAhead();
  }

  /** Always reads on from the stream that is furthest behind. */
  static void merge(List<RawStream> streams, Ordering ordering) {
    var behind = new PriorityQueue<RawStream>(Comparator.comparingLong(stream -> stream.horizon));
    behind.addAll(streams);
    while (!behind.isEmpty()) {
      RawStream stream = behind.remove();
      if (!stream.ahead.isEmpty() && stream.horizon <= stream.end) {
        ordering.advance(stream.horizon);
        Assembled block = OffLoop.await(stream.ahead.removeFirst());
        stream.readAhead();
        block.arrivals.forEach(ordering::add);
        stream.horizon = block.horizon;
        behind.add(stream);
      }
    }
  }

  private void readAhead() {
    while (ahead.size() < BLOCKS_AHEAD && keys.hasNext()) {
      latest =
          latest.thenCombineAsync(
              blocks.apply(keys.next()).thenApplyAsync(RawStream::decode), this::assemble);
      ahead.addLast(latest);
    }
  }

  private static List<Exchange> decode(byte[] block) {
    var records = new ArrayList<Exchange>();
    Block.decode(block).forEach(request -> records.add(Exchange.of(request)));
    return records;
  }

  /** A block that the merge will not come to must leave the sessions as they are. */
  private Assembled assemble(Assembled previous, List<Exchange> records) {
    return previous.horizon > end
        ? previous
        : new Assembled(intake.take(records), records.getLast().horizon);
  }
}
