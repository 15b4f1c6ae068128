package reprise.postgres.order.stream;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Exchange;

/**
 * Keeps long transactions from holding a stream's horizon back, and all that overlaps them in
 * memory. It reads the stream a second time, ahead of the ordering pass, and moves their records
 * forward to where they began. It reads nothing until the horizon lags.
 */
final class LongTransactionReader {
  /** A transaction is long if it began more than this many blocks before its last record. */
  private static final int SPAN = 4;

  private static final int BLOCKS_AHEAD = 4;

  /** Every transaction that began before the horizon is in these records or earlier ones. */
  record Stretch(List<Exchange> records, long horizon) {}

  /** How far one reader has come. */
  private static final class Cursor {
    final ArrayDeque<Long> blockTimes = new ArrayDeque<>();
    long place;
    long horizon;

    /** A transaction that ends in the next block, or later, is long if it began before this. */
    long longBefore() {
      return blockTimes.size() < SPAN ? 0 : blockTimes.getFirst();
    }

    void passed(List<Exchange> block) {
      horizon = block.getLast().horizon;
      blockTimes.addLast(
          Math.max(block.getLast().start, blockTimes.isEmpty() ? 0 : blockTimes.getLast()));
      if (blockTimes.size() > SPAN) {
        blockTimes.removeFirst();
      }
    }
  }

  /** The records of a transaction, with their places in the stream. */
  private static final class Gathered {
    final List<Exchange> records = new ArrayList<>();
    final LongArrayList places = new LongArrayList();
    long start = Long.MAX_VALUE;

    void add(Exchange record, long place) {
      records.add(record);
      places.add(place);
      start = Math.min(start, record.start);
    }
  }

  private final Iterator<CompletableFuture<List<Exchange>>> blocks;
  private final ArrayDeque<CompletableFuture<List<Exchange>>> fetched = new ArrayDeque<>();
  private final Cursor pass = new Cursor();
  private final Cursor ahead = new Cursor();
  private final Long2ObjectMap<Gathered> open = new Long2ObjectOpenHashMap<>();
  private final PriorityQueue<Gathered> found =
      new PriorityQueue<>(
          Comparator.<Gathered>comparingLong(it -> it.start)
              .thenComparingLong(it -> it.places.getLong(0)));

  /** By session, when its latest transaction began. Gathering keeps these times in order. */
  private final Long2LongMap latestStart = new Long2LongOpenHashMap();

  /** By session, the place of the last record that was moved and has not been passed. */
  private final Long2LongMap moved = new Long2LongOpenHashMap();

  /** {@code blocks} gives the stream from its start. */
  LongTransactionReader(Iterator<CompletableFuture<List<Exchange>>> blocks) {
    this.blocks = blocks;
  }

  /** Takes the stream's next block, and gives what to order in its place. */
  Stretch rearrange(List<Exchange> block) {
    var records = new ArrayList<Exchange>(block.size());
    for (Exchange record : block) {
      if (++pass.place > moved.get(record.session)) {
        records.add(record);
      } else {
        moved.remove(record.session, pass.place);
      }
    }
    pass.passed(block);
    long horizon = Math.max(pass.horizon, pass.longBefore());
    while (pass.horizon < horizon && ahead.horizon < horizon) {
      readOn();
    }
    while (!found.isEmpty() && found.element().start < horizon) {
      Gathered transaction = found.remove();
      for (int i = 0; i < transaction.records.size(); i++) {
        if (transaction.places.getLong(i) > pass.place) {
          records.add(transaction.records.get(i));
          moved.put(records.getLast().session, transaction.places.getLong(i));
        }
      }
    }
    return new Stretch(records, horizon);
  }

  private void readOn() {
    while (fetched.size() < BLOCKS_AHEAD && blocks.hasNext()) {
      fetched.addLast(blocks.next());
    }
    List<Exchange> block = OffLoop.await(fetched.removeFirst());
    block.forEach(this::gather);
    ahead.passed(block);
    if (fetched.isEmpty() && !blocks.hasNext()) {
      open.keySet().longStream().sorted().mapToObj(Exchange::cutOff).toList().forEach(this::gather);
      ahead.horizon = Long.MAX_VALUE;
    }
  }

  private void gather(Exchange record) {
    Gathered transaction = open.computeIfAbsent(record.session, _ -> new Gathered());
    transaction.add(record, ++ahead.place);
    if (record.isAmidTransaction()) {
      return;
    }
    open.remove(record.session);
    transaction.start = Math.max(transaction.start, latestStart.remove(record.session));
    if (record.type != Exchange.Type.GOODBYE) {
      latestStart.put(record.session, transaction.start);
    }
    if (transaction.start < ahead.longBefore() && ahead.place > pass.place) {
      found.add(transaction);
    }
  }
}
