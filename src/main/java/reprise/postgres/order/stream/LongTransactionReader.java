package reprise.postgres.order.stream;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Reloadable;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Exchange;

/**
 * Keeps long transactions from holding a stream's horizon back, and all that overlaps them in
 * memory. It reads the stream a second time, ahead of the ordering pass, and moves their records
 * forward to where they began. It reads nothing until the horizon lags.
 */
final class LongTransactionReader implements Reloadable {
  /** A transaction is long if it began more than this many blocks before its last record. */
  private static final int SPAN = 4;

  private static final int BLOCKS_AHEAD = 4;

  /** Every transaction that began before the horizon is in these records or earlier ones. */
  record Stretch(List<Exchange> records, long horizon) {}

  /**
   * How far one reader has come.
   *
   * @param place how many records its blocks have
   * @param blockTimes when the last few of those ended
   */
  private record Cursor(int blocks, long place, long horizon, List<Long> blockTimes) {
    static final Cursor START = new Cursor(0, 0, 0, List.of());

    /** A transaction that ends in the next block, or later, is long if it began before this. */
    long longBefore() {
      return blockTimes.size() < SPAN ? 0 : blockTimes.getFirst();
    }

    Cursor after(List<Exchange> block) {
      var times = new ArrayList<>(blockTimes.subList(blockTimes.size() / SPAN, blockTimes.size()));
      times.add(Math.max(block.getLast().start, blockTimes.isEmpty() ? 0 : blockTimes.getLast()));
      return new Cursor(blocks + 1, place + block.size(), block.getLast().horizon, times);
    }

    Cursor reaching(long time) {
      return new Cursor(blocks, place, Math.max(horizon, time), blockTimes);
    }
  }

  /** Where a block begins that the pass has taken, and the latest start of its records. */
  private record Passed(Cursor before, long latest) {}

  /** The records of a transaction, with their places in the stream. */
  private static final class Gathered implements Comparable<Gathered> {
    final List<Exchange> records = new ArrayList<>();
    final LongArrayList places = new LongArrayList();
    long start = Long.MAX_VALUE;

    void add(Exchange record, long place) {
      records.add(record);
      places.add(place);
      start = Math.min(start, record.start);
    }

    @Override
    public int compareTo(Gathered other) {
      return start != other.start
          ? Long.compare(start, other.start)
          : Long.compare(places.getLong(0), other.places.getLong(0));
    }
  }

  private transient ArrayDeque<CompletableFuture<List<Exchange>>> fetched = new ArrayDeque<>();

  /** From the first that may have a record of a transaction which is still open. */
  private final ArrayDeque<Passed> recent = new ArrayDeque<>();

  private Cursor pass = Cursor.START;
  private Cursor ahead = Cursor.START;
  private final Long2ObjectMap<Gathered> open = new Long2ObjectOpenHashMap<>();
  private final PriorityQueue<Gathered> found = new PriorityQueue<>();

  /** By session, when its latest transaction began. Gathering keeps these times in order. */
  private final Long2LongMap latestStart = new Long2LongOpenHashMap();

  /** By session, the place of the last record that was moved and has not been passed. */
  private final Long2LongMap moved = new Long2LongOpenHashMap();

  /**
   * Takes the stream's next block, and gives what to order in its place. Null if a long transaction
   * goes on beyond the part, so that the block has to be given again.
   */
  @Nullable Stretch rearrange(List<Exchange> block, StreamPart part) {
    Cursor next = pass.after(block);
    long horizon = Math.max(next.horizon, next.longBefore());
    while (next.horizon < horizon && ahead.horizon < horizon) {
      skipEnded();
      if (!readOn(part, next.place)) {
        return null;
      }
    }
    var records = new ArrayList<Exchange>(block.size());
    long place = pass.place;
    long latest = 0;
    for (Exchange record : block) {
      latest = Math.max(latest, record.start);
      if (++place > moved.get(record.session)) {
        records.add(record);
      } else {
        moved.remove(record.session, place);
      }
    }
    recent.addLast(new Passed(pass, latest));
    pass = next;
    while (!recent.isEmpty() && recent.getFirst().latest < pass.horizon) {
      recent.removeFirst();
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

  /** It reads no earlier block again. */
  int firstNeeded() {
    return (recent.isEmpty() ? pass : recent.getFirst().before).blocks;
  }

  @Override
  public void reloaded() {
    fetched = new ArrayDeque<>();
  }

  /** Passes over the blocks whose transactions the pass has had whole. */
  private void skipEnded() {
    Cursor needed = recent.isEmpty() ? pass : recent.getFirst().before;
    if (ahead.blocks < needed.blocks) {
      ahead = needed;
      fetched.clear();
      open.clear();
      latestStart.clear();
    }
  }

  /** False if the part has no more. The pass is about to have had {@code passed} records. */
  private boolean readOn(StreamPart part, long passed) {
    int left = part.blocks().size() - ahead.blocks;
    while (fetched.size() < Math.min(BLOCKS_AHEAD, left)) {
      fetched.addLast(part.block(ahead.blocks + fetched.size()));
    }
    long place = ahead.place;
    if (left == 0) {
      long reached = part.ends() ? Long.MAX_VALUE : part.horizon();
      for (long session :
          part.ends() ? open.keySet().longStream().sorted().toArray() : new long[0]) {
        gather(Exchange.cutOff(session), ++place, passed);
      }
      boolean further = reached > ahead.horizon;
      ahead = ahead.reaching(reached);
      return further;
    }
    List<Exchange> block = OffLoop.await(fetched.getFirst());
    if (!part.isDue(block)) {
      return false;
    }
    var _ = fetched.removeFirst();
    for (Exchange record : block) {
      gather(record, ++place, passed);
    }
    ahead = ahead.after(block);
    return true;
  }

  private void gather(Exchange record, long place, long passed) {
    Gathered transaction = open.computeIfAbsent(record.session, _ -> new Gathered());
    transaction.add(record, place);
    if (record.isAmidTransaction()) {
      return;
    }
    open.remove(record.session);
    transaction.start = Math.max(transaction.start, latestStart.remove(record.session));
    if (record.type != Exchange.Type.GOODBYE) {
      latestStart.put(record.session, transaction.start);
    }
    if (transaction.start < ahead.longBefore() && place > passed) {
      found.add(transaction);
    }
  }
}
