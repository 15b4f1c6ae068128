package reprise.postgres.gateway.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Json;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Snapshot;

/** The queries that the proxy slips between a client's own, and whose replies it keeps. */
public final class Probes {
  /** The SQLSTATE of a statement in a transaction that has failed. */
  public static final String ABORTED = "25P02";

  /** Follows the server's clock and its commits by the snapshots that probes read. */
  public interface Observer {
    /** The earliest that the server's clock can read now. */
    long earliestServerTime();

    /** No later than the server's clock reads now. On a replica, both tell the primary's. */
    long now();

    /** {@code floor} is the {@link #earliestServerTime} from when the probe was sent. */
    void observe(Snapshot snapshot, long floor);

    /** Asked once for each probe. */
    boolean timesThisProbe();

    void probeTook(long micros);
  }

  /** PostgreSQL counts time from the year 2000. */
  private static final long EPOCH_MICROS = 946_684_800_000_000L;

  public static final String PORTAL = "reprise_probe";
  static final String ANSWER = "reprise_answer";
  static final String MARK = "reprise_mark";
  private static final String AHEAD = "reprise_ahead";
  private static final Frame EXECUTE = OutgoingMessage.frameOf(new Frontend.Execute(PORTAL, 0));
  private static final Frame EXECUTE_ONE = OutgoingMessage.frameOf(new Frontend.Execute(PORTAL, 1));
  private static final Frame CLOSE = OutgoingMessage.frameOf(new Frontend.Close(true, PORTAL));
  private static final List<Integer> BINARY = List.of(1);

  /**
   * What a snapshot probe found.
   *
   * @param xid 0 if the transaction has none
   * @param logged where the WAL ends, if it asked, and the transaction has an ID and may be decoded
   * @param style how the session writes values, if it asked
   * @param tally of a sequence, if it asked
   * @param point on a replica
   */
  public record Reading(
      Snapshot snapshot,
      long xid,
      long now,
      String isolation,
      long logged,
      Timing timing,
      Style style,
      SnapshotProbe.@Nullable Tally tally,
      ReplicaProgress.@Nullable Point point) {
    public boolean readCommitted() {
      return isolation.startsWith("read ");
    }
  }

  /** What keeps a value's text from being exact. */
  public record Style(boolean roundsFloats, boolean abbreviatesZones) {
    static final Style EXACT = new Style(false, false);
  }

  /** The server's clock as a probe ran, and the session's {@code statement_timeout}. */
  public record Timing(long clock, String timeout) {}

  /** How many values a statement drew from a sequence, or -1 if that is unknown, and the last. */
  public record Drawn(long count, long last) {}

  /**
   * The part of a session's state that only the server knows.
   *
   * @param defaults those that it logged in with, where a new session would get others
   * @param unset the custom settings that it lacks, and that a new session would have
   * @param prepared each query that held a PREPARE, and the names that are left of it
   * @param parameterTypes those of each statement that a Parse has named
   * @param cursors those WITH HOLD. One whose name may be cut or encoded otherwise is {@code
   *     hidden}.
   * @param startup the listed settings that its server process was started with
   * @param resets what a RESET gives, for those settings that were asked about
   */
  public record Held(
      Map<String, String> settings,
      Map<String, String> defaults,
      List<String> unset,
      Map<String, List<String>> prepared,
      Map<String, List<Integer>> parameterTypes,
      List<String> cursors,
      boolean hidden,
      Map<String, String> startup,
      Map<String, String> resets) {
    public Held withoutTypes() {
      return new Held(
          settings, defaults, unset, prepared, Map.of(), cursors, hidden, startup, resets);
    }
  }

  public final DrawQueries draws;

  private final Pipe pipe;
  private final Deallocation deallocation;
  private final Set<String> prepared = new HashSet<>();

  /** The parts that each of its snapshot probes has. */
  private final int always;

  /** How far a replica's clock is ahead of the primary's, as its gateway knows that. */
  private long clockAhead = Long.MIN_VALUE;

  /** The statements that {@link #keepCommand} has parsed, while that holds. */
  private List<ProbeStatement> kept = List.of();

  /** The latest answers, which stand for a probe that does not ask. */
  private long now;

  private String isolation = "";
  private String timeout = "0";

  public Probes(Pipe pipe, Deallocation deallocation, boolean onAReplica) {
    always = onAReplica ? SnapshotProbe.REPLAYED : 0;
    this.pipe = pipe;
    this.deallocation = deallocation;
    draws = new DrawQueries(this, deallocation);
  }

  /** Whether the latest transaction that a probe has asked ran under READ COMMITTED. */
  public boolean lastReadCommitted() {
    return isolation.startsWith("read ");
  }

  /** After the client has deallocated the session's statements. */
  public void forget() {
    prepared.clear();
    draws.forget();
  }

  /** Takes the name in a client's Close of a statement. */
  public void closed(String statement) {
    prepared.remove(statement);
  }

  /**
   * Call it ahead of an Execute that may leave its portal suspended. The server begins no new
   * command behind that, so the next statement does not see its writes. It does begin one at a
   * Parse, and at the end of a portal. So until {@link #endCommand}, probes use only what is parsed
   * here, and stop at their last row.
   */
  public void keepCommand(boolean countsDraws, Consumer<Frame> failed) {
    if (deallocation.isPossibleInATransaction()) {
      endCommand();
      return;
    }
    var needed = new ArrayList<>(List.of(SnapshotProbe.of(SnapshotProbe.ALL | always)));
    if (countsDraws) {
      ProbeQuery.range(ProbeQuery.BEFORE_DRAW, ProbeQuery.AFTER_DRAWS).forEach(needed::add);
    }
    Pipe.Listener listener = listener(failed, _ -> {});
    needed.forEach(it -> prepare(it, listener));
    kept = needed;
  }

  /** The client's own messages have begun a new command. */
  public void endCommand() {
    kept = List.of();
  }

  public boolean keepsCommand() {
    return !kept.isEmpty();
  }

  /** Parses ahead what a first recorded statement needs. */
  public void prepare(Consumer<Frame> failed) {
    prepare(
        SnapshotProbe.of(SnapshotProbe.TRANSACTION | SnapshotProbe.TIMEOUT | always),
        listener(failed, _ -> {}));
    prepare(SnapshotProbe.of(always), listener(failed, _ -> {}));
  }

  /** {@code parts} are those of a {@link SnapshotProbe}. Most need no {@code sequence}. */
  public void snapshot(
      Observer observer,
      int parts,
      long sequence,
      Consumer<Frame> failed,
      Consumer<Reading> found) {
    long floor = observer.earliestServerTime();
    int sent = keepsCommand() ? SnapshotProbe.ALL : parts;
    var ahead = new LongArrayList(0);
    if (!keepsCommand() && observer.timesThisProbe()) {
      run(
          SnapshotProbe.of(always),
          List.of(),
          listener(failed, row -> ahead.add(number(row.get(1), 0) + EPOCH_MICROS)));
    }
    run(
        SnapshotProbe.of(sent | always),
        sent <= SnapshotProbe.ALL ? List.of() : List.of(Long.toString(sequence).getBytes(UTF_8)),
        listener(
            failed,
            row -> {
              long clock = number(row.get(1), 0) + EPOCH_MICROS;
              if (!ahead.isEmpty()) {
                observer.probeTook(clock - ahead.getLong(0));
              }
              long shift = always == 0 ? 0 : clockAhead(clock, floor, observer.now());
              Reading reading = read(sent | always, parts, shift, row.iterator());
              observer.observe(reading.snapshot(), floor);
              found.accept(reading);
            }));
  }

  /** It keeps a replica's reading between the primary's clock when it was asked and answered. */
  private long clockAhead(long clock, long asked, long answered) {
    if (clockAhead < clock - answered || clockAhead > clock - asked) {
      clockAhead = clock - answered;
    }
    return clockAhead;
  }

  /** Has a portal take a snapshot now, with no Execute, which would begin a pipeline. */
  public void bindSnapshot(Consumer<Frame> failed, Runnable taken) {
    Pipe.Listener listener = listener(failed, _ -> {});
    ProbeStatement probe = SnapshotProbe.of(0);
    prepare(probe, listener);
    pipe.send(new Frontend.Close(true, AHEAD), listener);
    pipe.send(
        new Frontend.Bind(AHEAD, probe.name(), List.of(), List.of(), BINARY),
        Pipe.muted(replies(failed, _ -> {}).andThen(_ -> taken.run())));
  }

  /** Runs that portal. Only the snapshot's clock is from now. */
  public void boundSnapshot(Consumer<Frame> failed, Consumer<Snapshot> found) {
    Pipe.Listener listener =
        listener(failed, row -> found.accept(read(0, 0, 0, row.iterator()).snapshot()));
    pipe.send(new Frontend.Execute(AHEAD, 0), listener);
    pipe.send(new Frontend.Close(true, AHEAD), listener);
  }

  /** Leaves a probe for the present transaction's commit to run. */
  public void deferSnapshot(Consumer<Frame> failed) {
    run(SnapshotProbe.AT_COMMIT, List.of(), listener(failed, _ -> {}));
  }

  /**
   * Asks for what that has found, with a Sync behind it. Its snapshot is from before the statement,
   * and only its clock from the commit.
   */
  public void deferredSnapshot(int parts, Consumer<Frame> failed, Consumer<Reading> found) {
    ask(
        ProbeQuery.ANSWER,
        List.of(),
        failed,
        row -> found.accept(read(SnapshotProbe.ALL, parts, 0, row.iterator())));
    pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
    pipe.send(new Frontend.Close(true, ANSWER), Pipe.UNHEARD);
  }

  private Reading read(int parts, int wanted, long shift, Iterator<byte @Nullable []> row) {
    var snapshot = new ByteReader(Objects.requireNonNull(row.next()));
    long clock = number(row.next(), 0) + EPOCH_MICROS - shift;
    long xid = number(row.next(), 0);
    ReplicaProgress.Point point =
        (parts & SnapshotProbe.REPLAYED) == 0 ? null : point(snapshot.array(), row);
    if ((parts & SnapshotProbe.TRANSACTION) != 0) {
      now = number(row.next(), 0) + EPOCH_MICROS;
      isolation = text(row.next());
    }
    if ((parts & SnapshotProbe.TIMEOUT) != 0) {
      timeout = text(row.next());
    }
    long logged = (parts & SnapshotProbe.LOG) == 0 ? 0 : number(row.next(), 0);
    Style style =
        (wanted & SnapshotProbe.STYLE) == 0
            ? Style.EXACT
            : new Style(
                Integer.parseInt(text(row.next())) < 1, !text(row.next()).startsWith("ISO"));
    return new Reading(
        snapshot(snapshot, xid, clock),
        xid,
        now,
        isolation,
        (wanted & SnapshotProbe.LOG) == 0 ? 0 : logged,
        new Timing(clock, timeout),
        style,
        (parts & ~always) <= SnapshotProbe.ALL ? null : tally(row),
        point);
  }

  private static ReplicaProgress.Point point(byte[] snapshot, Iterator<byte @Nullable []> row) {
    long replayed = number(row.next(), 0);
    boolean drained = number(row.next(), 0) == replayed;
    var bounds = new ByteReader(snapshot);
    bounds.int32();
    return new ReplicaProgress.Point(
        replayed, drained, number(row.next(), 0) + EPOCH_MICROS, bounds.int64());
  }

  private static SnapshotProbe.Tally tally(Iterator<byte @Nullable []> row) {
    long reads = Long.parseLong(text(row.next()));
    boolean counts = text(row.next()).equals("on");
    String standing = text(row.next());
    byte[] last = row.hasNext() ? row.next() : null;
    return new SnapshotProbe.Tally(
        counts ? reads : -1, standing, last == null ? null : number(last, 0));
  }

  /** Gives the session's server process, and the server's clock. */
  public void process(Consumer<Frame> failed, BiConsumer<Long, Long> found) {
    ask(
        ProbeQuery.PROCESS,
        List.of(),
        failed,
        row -> found.accept(number(row.get(0), 0), number(row.get(1), 0) + EPOCH_MICROS));
  }

  /** Asks for {@link Hazards#PLANNED}, and passes it on once no reply is due. */
  public void planned(Consumer<Frame> failed, LongConsumer found) {
    askByCursor(ProbeQuery.PLANNED, failed, row -> found.accept(number(row.getFirst(), 0)));
  }

  /** Asks whether only the {@code known} tables and views have rules that return rows. */
  public void noOtherAnswers(Set<String> known, Consumer<Frame> failed, Consumer<Boolean> found) {
    Predicate<String> isKnown =
        hex -> hex.isEmpty() || known.contains(text(HexFormat.of().parseHex(hex)));
    askByCursor(
        ProbeQuery.ANSWERING,
        failed,
        row ->
            found.accept(
                row.getFirst() != null
                    && Stream.of(text(row.getFirst()).split(",", -1)).allMatch(isKnown)));
  }

  public void assignXid(Consumer<Frame> failed) {
    ask(ProbeQuery.ASSIGN_XID, List.of(), failed, _ -> {});
  }

  private void askByCursor(
      ProbeQuery query, Consumer<Frame> failed, Consumer<List<byte @Nullable []>> found) {
    ask(query, List.of(), failed, _ -> {});
    var answer = new ArrayList<byte @Nullable []>();
    ask(ProbeQuery.ANSWER, List.of(), failed, answer::addAll);
    pipe.send(
        new Frontend.Close(true, ANSWER),
        Pipe.muted(
            reply -> {
              if (reply.type() == 'E') {
                failed.accept(reply);
              } else {
                found.accept(answer);
              }
            }));
  }

  /** Asks for {@link Hazards#COMMITTING}. */
  public void committing(Consumer<Frame> failed, LongConsumer found) {
    ask(ProbeQuery.COMMITTING, List.of(), failed, row -> found.accept(number(row.getFirst(), 0)));
  }

  public void begin(Consumer<Frame> failed) {
    ask(ProbeQuery.BEGIN, List.of(), failed, _ -> {});
  }

  /**
   * The client gets its notices, which come from deferred triggers, unless the BEGIN has failed.
   */
  public void commit(Consumer<Frame> failed) {
    Consumer<Frame> replies = replies(failed, _ -> {});
    run(
        ProbeQuery.COMMIT.statement,
        List.of(),
        new Pipe.Listener() {
          @Override
          public void reply(Frame frame) {
            replies.accept(frame);
          }

          @Override
          public boolean mutesNotices() {
            return pipe.status() != 'T';
          }
        });
  }

  /** Call it first in a transaction of the gateway's own. */
  void readCommitted(Consumer<Frame> failed) {
    ask(ProbeQuery.READ_COMMITTED, List.of(), failed, _ -> {});
  }

  /** For the rest of a transaction of the gateway's own. It needs {@code set_config}. */
  public void withoutJit(Consumer<Frame> failed) {
    ask(ProbeQuery.NO_JIT, List.of(), failed, _ -> {});
  }

  /** Notes the present transaction with no Execute, which would begin a pipeline. */
  public void markTransaction(Consumer<Frame> failed) {
    Pipe.Listener listener = listener(failed, _ -> {});
    ProbeStatement mark = ProbeQuery.MARK.statement;
    prepare(mark, listener);
    pipe.send(new Frontend.Close(true, MARK), listener);
    pipe.send(new Frontend.Bind(MARK, mark.name(), List.of(), List.of(), List.of()), listener);
  }

  public void isMarkedTransaction(Consumer<Frame> failed, Consumer<Boolean> found) {
    ask(
        ProbeQuery.SAME_TRANSACTION,
        List.of(),
        failed,
        row -> found.accept(isTrue(row.getFirst())));
    pipe.send(new Frontend.Close(true, MARK), listener(failed, _ -> {}));
  }

  /**
   * {@code own} are the settings that the client has set, and {@code inCode} those that code names.
   */
  public void state(
      List<String> own,
      Collection<String> inCode,
      Collection<String> resets,
      boolean mayReset,
      boolean locks,
      Consumer<Frame> failed,
      Consumer<Held> found) {
    ask(
        mayReset ? ProbeQuery.STATE_WITH_CUSTOM_DEFAULTS : ProbeQuery.STATE,
        List.of(
            String.join(",", own),
            Boolean.toString(locks),
            String.join(",", inCode),
            String.join(",", resets)),
        failed,
        row -> found.accept(Json.MAPPER.readValue(row.getFirst(), Held.class)));
  }

  /** For PostgreSQL 14 and later. */
  void checkInterval(Consumer<Frame> failed, Consumer<String> found) {
    ask(ProbeQuery.CHECK_INTERVAL, List.of(), failed, row -> found.accept(text(row.getFirst())));
  }

  void ask(
      ProbeQuery query,
      List<String> arguments,
      Consumer<Frame> failed,
      Consumer<List<byte @Nullable []>> found) {
    var values = new ArrayList<byte @Nullable []>();
    arguments.forEach(argument -> values.add(argument.getBytes(UTF_8)));
    run(query.statement, values, listener(failed, found));
  }

  private void run(ProbeStatement query, List<byte @Nullable []> values, Pipe.Listener listener) {
    prepare(query, listener);
    pipe.send(new Frontend.Bind(PORTAL, query.name(), List.of(), values, BINARY), listener);
    pipe.send(keepsCommand() ? EXECUTE_ONE : EXECUTE, listener);
    pipe.send(CLOSE, listener);
  }

  private Pipe.Listener listener(Consumer<Frame> failed, Consumer<List<byte @Nullable []>> found) {
    return Pipe.muted(replies(failed, found));
  }

  /** The values of all its rows are passed on once the whole probe has succeeded. */
  private Consumer<Frame> replies(Consumer<Frame> failed, Consumer<List<byte @Nullable []>> found) {
    var row = new ArrayList<byte @Nullable []>();
    return frame -> {
      if (frame.type() == 'D') {
        row.addAll(Fields.values(frame.body()));
      } else if (frame.type() == 'E') {
        if (!((Backend.Report) Backend.parse(frame)).sqlState().equals(ABORTED)) {
          prepared.clear();
        }
        failed.accept(frame);
      } else if (frame.type() == '3' && !row.isEmpty()) {
        found.accept(row);
      }
    };
  }

  private void prepare(ProbeStatement query, Pipe.Listener listener) {
    boolean mayBeGone =
        kept.contains(query) ? deallocation.isPossibleInATransaction() : deallocation.isPossible();
    if (!prepared.add(query.name()) && !mayBeGone) {
      return;
    }
    pipe.send(new Frontend.Close(false, query.name()), listener);
    pipe.send(
        new Frontend.Parse(query.name(), query.text(), List.of()),
        new Pipe.Listener() {
          @Override
          public void reply(Frame frame) {
            if (frame.type() == 'E') {
              prepared.remove(query.name());
            }
            listener.reply(frame);
          }

          @Override
          public void skipped() {
            prepared.remove(query.name());
          }
        });
  }

  /** A snapshot leaves out its own transaction, which has not ended either. */
  private static Snapshot snapshot(ByteReader in, long own, long clock) {
    int count = in.int32();
    in.int64();
    long xmax = in.int64();
    var running = new LongArrayList(count + 1);
    for (int i = 0; i < count; i++) {
      running.add(in.int64());
    }
    if (own != 0 && own < xmax && !running.contains(own)) {
      running.add(own);
      running.sort(null);
    }
    return new Snapshot(xmax, running.toLongArray(), clock);
  }

  static Timing timing(List<byte @Nullable []> row) {
    return new Timing(number(row.get(0), 0) + EPOCH_MICROS, text(row.get(1)));
  }

  private static boolean isTrue(byte @Nullable [] value) {
    return value != null && value[0] != 0;
  }

  static String text(byte @Nullable [] value) {
    return new String(Objects.requireNonNull(value), UTF_8);
  }

  static long number(byte @Nullable [] value, long ifNull) {
    return value == null ? ifNull : new ByteReader(value).int64();
  }
}
