package reprise.store.backend.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import reprise.gateway.Seat;
import reprise.gateway.TieBreaks;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.Outcomes;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.Window;
import reprise.store.kv.WriteSet;

/** One gateway's part in one capture: its order keys, its clock and its open transactions. */
public final class StoreRecording {
  final Window window;
  final RequestSink sink;

  private final Seat seat;
  private final TieBreaks tieBreaks;
  private final Clock clock;
  private final long origin;
  private final List<TransactionStamper> open = new ArrayList<>();
  private final List<Unstamped> unstamped = new ArrayList<>(List.of(new Unstamped()));
  private long latest;
  private boolean cutOff;

  /** Counts snapshots whose first statements still run, of those taken between two seams. */
  public static final class Unstamped {
    private long lowest = Long.MAX_VALUE;
    private int count;

    /** Called once the transaction has its stamper, or has ended. */
    public void release() {
      count--;
    }
  }

  /** {@code origin} is when the window opened, on the steady clock. */
  StoreRecording(Window window, RequestSink sink, Clock clock, long origin) {
    this.window = window;
    this.sink = sink;
    seat = new Seat(window.seat());
    tieBreaks = new TieBreaks(seat);
    this.clock = clock;
    this.origin = origin;
    latest = window.timestamp();
  }

  /** Notes a commit timestamp that the store has given in this window. */
  void saw(long timestamp) {
    latest = Math.max(latest, timestamp);
  }

  public long latest() {
    return latest;
  }

  /** Keeps the {@link #horizon} at or below a snapshot, until it is released. */
  public Unstamped hold(long snapshotTimestamp) {
    Unstamped newest = unstamped.getLast();
    newest.lowest = Math.min(newest.lowest, snapshotTimestamp);
    newest.count++;
    return newest;
  }

  /** Has what begins from now on come after that commit. */
  void beginSeam(long timestamp) {
    saw(timestamp);
    unstamped.removeIf(it -> it.count == 0);
    unstamped.add(new Unstamped());
  }

  /** No open transaction's request comes before the commit with this timestamp. */
  long horizon() {
    return LongStream.concat(
            open.stream().mapToLong(stamper -> stamper.snapshotTimestamp),
            unstamped.stream().filter(it -> it.count > 0).mapToLong(it -> it.lowest))
        .reduce(latest, Math::min);
  }

  /** The next key after the commit with this timestamp. */
  OrderKey keyAfter(long timestamp) {
    return new OrderKey(timestamp, tieBreaks.next(now()));
  }

  long now() {
    return sinceStart(clock.micros());
  }

  long sinceStart(long steadyMicros) {
    return Math.max(0, steadyMicros - origin);
  }

  public TransactionStamper begin(long session, long snapshotTimestamp) {
    var stamper = new TransactionStamper(this, seat.mark(session), snapshotTimestamp);
    stamper.place = open.size();
    open.add(stamper);
    return stamper;
  }

  void ended(TransactionStamper stamper) {
    TransactionStamper last = open.removeLast();
    if (!last.equals(stamper)) {
      last.place = stamper.place;
      open.set(last.place, last);
    }
  }

  /** Ends every open transaction in a rollback, as far as the capture can tell. */
  void cutOff() {
    cutOff = true;
    new ArrayList<>(open).forEach(TransactionStamper::rollback);
  }

  public boolean isCutOff() {
    return cutOff;
  }

  /** Records the commit of a transaction whose statements ran before the window. */
  public void rowChanges(
      long session,
      long timestamp,
      WriteSet changes,
      List<Touch> writes,
      long arrived,
      Outcome outcome) {
    sink.changed(timestamp, changes);
    var encoded = new ByteWriter();
    encoded.value(changes, KvCodecs.WRITES);
    for (int from = 0; from < encoded.size(); from += Context.PIECE_BYTES) {
      int to = Math.min(encoded.size(), from + Context.PIECE_BYTES);
      boolean last = to == encoded.size();
      byte[] context = Context.rowChanges(Arrays.copyOfRange(encoded.array(), from, to)).encode();
      sink.append(
          new Request(
              last ? new OrderKey(timestamp, 0) : keyAfter(timestamp - 1),
              seat.mark(session),
              last ? Request.Kind.COMMIT : Request.Kind.AUXILIARY,
              from == 0,
              last,
              sinceStart(arrived),
              new Call(Statement.COMMIT, List.of(), context),
              last ? writes : List.of(),
              List.of(),
              last ? outcome : Outcomes.done(0),
              Request.Check.EXACT));
    }
  }
}
