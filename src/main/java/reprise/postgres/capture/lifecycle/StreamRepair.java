package reprise.postgres.capture.lifecycle;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reprise.gateway.Seat;
import reprise.model.Request;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;

/**
 * Makes a raw stream with gaps look whole. A session ends where its records do, without the
 * transaction that was open there. If it was greeted again, it goes on as a new session.
 */
final class StreamRepair {
  /** Marks the ID of a session that was greeted again. */
  private static final long GREETED_AGAIN = Exchange.EARLY_SESSION >> 1;

  /** Sessions went unrecorded, or held what no record shows, between these times. */
  record Lapse(long from, long to) {}

  private static final class Followed {
    final long id;
    final List<Exchange> open = new ArrayList<>();
    long lastEnd;

    Followed(long id) {
      this.id = id;
    }
  }

  final List<Lapse> lapses = new ArrayList<>();

  /** When the server had first ended all of the stream's sessions, and more than one. */
  long outage = Long.MAX_VALUE;

  private final long until;
  private final boolean clockWentBack;
  private final StoredPieces pieces;
  private final Consumer<Exchange> out;
  private final Map<Long, Followed> sessions = new TreeMap<>();
  private final LongSet interrupted = new LongOpenHashSet();
  private long place;
  private long horizon;
  private int endedByServer;
  private boolean ended;

  /**
   * It leaves out the transactions that began at {@code until} or later.
   *
   * @param clockWentBack if so, it ends where the stream shows that. Later times would pass for
   *     earlier ones.
   */
  StreamRepair(long until, boolean clockWentBack, StoredPieces pieces, Consumer<Exchange> out) {
    this.clockWentBack = clockWentBack;
    this.pieces = pieces;
    this.until = until;
    this.out = out;
  }

  /** Takes the next block that there is. */
  void take(List<Request> block) {
    List<Exchange> records = Exchange.allOf(block);
    for (int i = 0; i < records.size() && !ended; i++) {
      Exchange record = records.get(i);
      if (clockWentBack && isDatedTooEarly(record)) {
        interruptAll(horizon);
        ended = true;
        return;
      }
      long next = block.get(i).key().major();
      if (next != place + 1) {
        interruptAll(record.start);
      }
      place = next;
      horizon = record.horizon;
      take(record);
    }
  }

  /** Unless the stream is {@code whole} at its end, what is open there was cut. */
  void finish(boolean whole) {
    if (whole) {
      sessions.values().forEach(this::flush);
    } else if (place > 0 && !ended) {
      interruptAll(horizon);
    }
  }

  private boolean isDatedTooEarly(Exchange record) {
    Followed session = sessions.get(record.session);
    long known = Math.max(horizon, session == null ? 0 : session.lastEnd) - EarlyEnd.MARGIN_MICROS;
    return record.horizon < horizon - EarlyEnd.MARGIN_MICROS
        || (record.type == Exchange.Type.STATEMENT
            && (record.session & Exchange.EARLY_SESSION) == 0
            && Stream.of(record.before, record.bound, record.after)
                .anyMatch(it -> it != null && it.clock() < known));
  }

  private void take(Exchange record) {
    long id = record.session;
    if (record.isTick()) {
      // A salvage's last snapshot may see less than this one, though it has a later time.
      record.before = null;
      out.accept(record);
    }
    if (record.type == Exchange.Type.HELLO) {
      greet(record);
    }
    Followed session = sessions.get(id);
    if (session == null) {
      return;
    }
    if (record.type == Exchange.Type.GOODBYE && record.is(Exchange.Flag.NEAR_GAP)) {
      long since =
          session.open.isEmpty()
              ? Math.max(session.lastEnd, horizon)
              : session.open.getFirst().start;
      interrupt(id, since);
      lapses.add(new Lapse(since, record.start));
      return;
    }
    if (pieces.lacksDataOf(record)) {
      long since = (session.open.isEmpty() ? record : session.open.getFirst()).start;
      interrupt(id, since);
      lapses.add(new Lapse(since, Long.MAX_VALUE));
      return;
    }
    if (record.type == Exchange.Type.GOODBYE) {
      sessions.remove(id);
      noteEnd(session, record);
    }
    session.open.add(record);
    if (!record.isAmidTransaction()) {
      flush(session);
    }
  }

  private void greet(Exchange hello) {
    boolean again = interrupted.contains(hello.session);
    long id =
        again ? GREETED_AGAIN | Seat.unmarked(place) | hello.session % Seat.COUNT : hello.session;
    sessions.put(
        hello.session,
        new Followed(id | (hello.session & (Exchange.EARLY_SESSION | Exchange.REPLICA_SESSION))));
    if (again
        && SessionState.CODEC.decode(Objects.requireNonNull(hello.arguments.getFirst())).hidden()) {
      lapses.add(new Lapse(hello.start, Long.MAX_VALUE));
    }
  }

  /**
   * A goodbye's closing is its own time if the session goes on, and its greeting's if the server
   * ended it.
   */
  private void noteEnd(Followed session, Exchange goodbye) {
    if (goodbye.closing == goodbye.start) {
      interrupted.add(goodbye.session);
    }
    endedByServer = goodbye.closing < session.lastEnd ? endedByServer + 1 : 0;
    if (sessions.isEmpty() && endedByServer > 1 && !goodbye.isOnAReplica()) {
      outage = Math.min(outage, goodbye.start);
    }
  }

  private void interruptAll(long resumed) {
    List.copyOf(sessions.keySet()).forEach(id -> interrupt(id, horizon));
    lapses.add(new Lapse(horizon, resumed));
  }

  /** Nothing that the session did before {@code time} is lost, so it still had its locks then. */
  private void interrupt(long id, long time) {
    Followed session = Objects.requireNonNull(sessions.remove(id));
    interrupted.add(id);
    var goodbye = new Exchange(Exchange.Type.GOODBYE, id);
    goodbye.start = Math.max(session.lastEnd, time);
    session.open.clear();
    session.open.add(goodbye);
    flush(session);
  }

  private void flush(Followed session) {
    boolean late = !session.open.isEmpty() && session.open.getFirst().start >= until;
    for (Exchange record : session.open) {
      session.lastEnd =
          Math.max(Math.max(session.lastEnd, record.start), Math.max(record.end, record.closing));
      if (!late || record.type == Exchange.Type.GOODBYE) {
        record.session = session.id;
        record.horizon = horizon;
        out.accept(record);
      }
    }
    session.open.clear();
  }
}
