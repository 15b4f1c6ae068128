package reprise.postgres.raw;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.Codec;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.ResultColumns;
import reprise.postgres.result.RowOrder;
import reprise.postgres.result.Warnings;

/**
 * One record of a gateway's raw stream: mostly a statement, with what probes found around it. The
 * proxy fills it in as replies arrive. Times are on the server's clock, in microseconds since 1970.
 */
public final class Exchange {
  /** The outcome of what returns no rows and takes no time. */
  public static final Outcome NOTHING = new Outcome("", 0, 0, new byte[0], 0);

  /**
   * Marks a session's ID in what is recorded ahead of a capture's first snapshot, up to the end of
   * the transaction that is open then. The session goes on under its plain ID.
   */
  public static final long EARLY_SESSION = 1L << 52;

  /** Marks the ID of a session on a replica. */
  public static final long REPLICA_SESSION = 1L << 49;

  /** Up to this, a session's end is taken for the answer to its Terminate. */
  private static final long PROMPT_MICROS = 100_000;

  /** Set in the first byte since format 4: the optional fields come before the COPY data. */
  private static final int HAS_OPTIONAL = 0x80;

  private static final Codec<Set<Flag>> FLAGS = RecordCodecs.setOf(Flag.class);
  private static final OptionalFields<Exchange> OPTIONAL =
      new OptionalFields<>(new Exchange(Type.STATEMENT, 0))
          .with(RecordCodecs.DIGEST, e -> e.orderHash, (e, v) -> e.orderHash = v)
          .with(Codec.BYTES, e -> e.chosenRows, (e, v) -> e.chosenRows = v)
          .with(RecordCodecs.DIGEST, e -> e.notices, (e, v) -> e.notices = v)
          .with(RecordCodecs.DIGEST, e -> e.commitNotices, (e, v) -> e.commitNotices = v)
          .with(RecordCodecs.listOf(RecordCodecs.HASH), e -> e.modifiers, (e, v) -> e.modifiers = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.HASH),
              e -> e.describedParameters,
              (e, v) -> e.describedParameters = v)
          .with(RecordCodecs.listOf(Codec.STRING), e -> e.warnings, (e, v) -> e.warnings = v)
          .with(RecordCodecs.NATURAL, e -> e.endedWhileBinding, (e, v) -> e.endedWhileBinding = v)
          .with(Codec.LONG, e -> e.loggedFrom, (e, v) -> e.loggedFrom = v)
          .with(Codec.LONG, e -> e.loggedTo, (e, v) -> e.loggedTo = v)
          .with(Codec.BYTES, e -> e.columnSums, (e, v) -> e.columnSums = v)
          .with(
              RecordCodecs.listOf(Codec.STRING),
              e -> e.commitWarnings,
              (e, v) -> e.commitWarnings = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.HASH),
              e -> e.keptParameters,
              (e, v) -> e.keptParameters = v)
          .with(RecordCodecs.listOf(Codec.STRING), e -> e.portals, (e, v) -> e.portals = v)
          .with(Codec.BYTES, e -> e.keyCells, (e, v) -> e.keyCells = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              e -> e.versionColumns,
              (e, v) -> e.versionColumns = v)
          .with(RecordCodecs.NATURAL, e -> e.leadMillis, (e, v) -> e.leadMillis = v)
          .with(RecordCodecs.NATURAL, e -> e.commitMillis, (e, v) -> e.commitMillis = v)
          .with(RecordCodecs.NATURAL, e -> e.twin, (e, v) -> e.twin = v)
          .with(Codec.LONG, e -> e.pastReaders, (e, v) -> e.pastReaders = v)
          .with(Sight.CODEC, e -> e.sight, (e, v) -> e.sight = v)
          .with(Codec.LONG, e -> e.overrun, (e, v) -> e.overrun = v);

  /** What a record stands for. */
  public enum Type {
    /** A session's first record. Its one argument is a {@link SessionState}. */
    HELLO,
    STATEMENT,
    /** Further rows of an earlier statement, whose outcome it replaces. */
    MORE_ROWS,
    GOODBYE,
    /**
     * A statement that was prepared, and not run in the transaction that has just ended or is left.
     */
    PREPARED,
    /** What {@link #splitReaders} makes of a {@link #stillOpen} heartbeat. It is never stored. */
    STILL_OPEN
  }

  /** Facts about a statement. They are stored by their places, so new ones go last. */
  public enum Flag {
    /** Its text is not UTF-8. */
    FOREIGN_TEXT,
    /** The client prepared it under a name, or it failed as one whose result has changed since. */
    PREPARED,
    /** It ran under REPEATABLE READ or SERIALIZABLE. */
    ONE_SNAPSHOT,
    SERIALIZABLE,
    /** Bind is proven to have taken the snapshot {@code before}. */
    PINNED,
    /** Other statements ran between its Bind and its Execute, so its snapshot has no place. */
    BOUND_EARLY,
    /** The client did not fetch all its rows. */
    SUSPENDED,
    /** The client gave up its COPY, or lost its connection. */
    ABANDONED,
    /** Its text was left out, and it is never replayed. */
    UNREPLAYED,
    /** Its transaction committed with it. */
    COMMITS,
    /** Its transaction was rolled back with it. */
    ROLLS_BACK,

    /** It is the first execution under that name. Before format 13, also one after a twin's. */
    NEWLY_PREPARED,
    /** Its strings and arguments were left out, and it is never replayed. */
    BLANKED,
    /** Its record has the names of its columns, which those of release 0.1.0 lack. */
    DESCRIBED,
    /** It came in the extended protocol, with no name or parameter to show that. */
    EXTENDED,
    /** It was parsed under a name before the capture began. */
    PREPARED_EARLIER,
    /**
     * The text of its result may show floats rounded. Only a write that returns rows has this flag.
     */
    ROUNDS_FLOATS,
    /** Likewise, it may abbreviate time zones, which may then be read as others. */
    ABBREVIATES_ZONES,
    /** The server itself gave the lower bound of each of its draws. */
    PROBED_BOUNDS,
    /** One of its draws had no room above any bound, so that sequence has gone back unseen. */
    MET_SET_BACK,
    /** Its record has {@link #bound}. */
    PROBED_AFTER_BIND,
    /** It prepared its transaction for two-phase commit. */
    PREPARES,
    /** It is a CALL or DO that may have ended transactions of its own, which no probe saw. */
    COMMITS_INSIDE,
    /** A goodbye's session goes on in a gap. A statement may have run beside sessions that did. */
    NEAR_GAP,
    /** It was only prepared, in a transaction that its session's records leave open. */
    LEFT_OPEN,
    /** Since its Parse, it has run under other settings for reading a time. */
    PARSED_UNDER_OTHER_TIMES,
    /** A replica refused it for a reason that no read-only transaction on a primary has. */
    ONLY_A_STANDBY_REFUSES,
    /**
     * It took its snapshot between {@link #before}, which may be another session's, and its {@link
     * #overrun}. Its start is from before that snapshot, and so may lie ahead of the end of its
     * session's previous passive read.
     */
    PASSIVE
  }

  /**
   * What a statement took from a sequence.
   *
   * @param before the sequence's last value before the statement, if any
   * @param count how many values it took, or -1 if that is unknown
   * @param last the last of them
   */
  public record Draw(long sequence, long before, long count, long last) {
    static final Codec<Draw> CODEC =
        new Codec<>(
            (it, out) -> out.varint(it.sequence).signed(it.before).signed(it.count).signed(it.last),
            in -> new Draw(in.varint(), in.signed(), in.signed(), in.signed()));
  }

  /** The table column that a result's column shows. */
  public record Origin(int table, int attribute) {
    static final Codec<Origin> CODEC =
        new Codec<>(
            (it, out) -> out.int32(it.table).int16(it.attribute),
            in -> new Origin(in.int32(), in.int16()));
  }

  public Type type;
  public long session;
  public final Set<Flag> flags = EnumSet.noneOf(Flag.class);
  public Statement statement = Statement.plain("");
  public List<byte @Nullable []> arguments = List.of();
  public Outcome outcome = NOTHING;

  /** Counts the session's statements. More rows have the number of their statement. */
  public long number;

  /** No later than when the server began it. */
  public long start;

  /** After it had taken all its locks, and no later than the session's next start. */
  public long end;

  /** For a passive read, the most that the server's clock was past {@link #end} as it answered. */
  public long overrun;

  /** No later than when the server began to end the transaction or session that ends here. */
  public long closing;

  /** The whole milliseconds from then until a commit with no COMMIT was answered. */
  public int commitMillis;

  /** Every transaction of this stream that began before this time is in earlier records. */
  public long horizon;

  /** How much later that is without the transactions that are {@link #stillOpen}. */
  public long pastReaders;

  /** How far the server's clock was ahead of its gateway's then, if at all. */
  public int leadMillis;

  /** The transaction's ID, or 0 if it had none yet. */
  public long xid;

  /** What {@code now()} gave, or 0 without a probe. */
  public long now;

  /** Under READ COMMITTED, just before the statement. Otherwise the transaction's, given once. */
  public @Nullable Snapshot before;

  /**
   * After it took its snapshot and before it ran, for a READ COMMITTED query that locks rows or
   * whose pin has failed.
   */
  public @Nullable Snapshot bound;

  public @Nullable Snapshot after;

  /** On a replica, a stored record has this in place of those three. */
  public Sight sight = Sight.NONE;

  /** A hash of the names of its result's columns, if it is {@link Flag#DESCRIBED}. */
  public int columnNames;

  /** Its result's {@link ResultColumns#modifiers}. */
  public List<Integer> modifiers = List.of();

  /** The types of its parameters, if the server described them to the client. Given once. */
  public List<Integer> describedParameters = List.of();

  /** The same in every record of a named statement, which keeps them through schema changes. */
  public List<Integer> keptParameters = List.of();

  /** Tells apart the named statements of one text that a session has at the same time. */
  public int twin;

  /** The {@link PortalNames} in its result. */
  public List<String> portals = List.of();

  /** The server's own {@link Warnings}. */
  public List<String> warnings = List.of();

  /** The columns of its result that are masked as rows' versions. */
  public List<Integer> versionColumns = List.of();

  public List<Integer> sortColumns = List.of();
  public List<Origin> origins = List.of();
  public List<Draw> draws = List.of();
  public byte[] copyData = NOTHING.sample();

  /** Its rows as a {@link RowOrder}, if it has an ORDER BY whose values they do not show. */
  public byte[] rowOrder = RowOrder.NONE;

  /** The same, if it has a LIMIT. */
  public byte[] chosenRows = RowOrder.NONE;

  /** Digests of each column of a query, if its outcome's sample lacks some rows. */
  public byte[] columnSums = RowOrder.NONE;

  /** The integers and UUIDs in the result of a locking query with a LIMIT, in the same case. */
  public byte[] keyCells = RowOrder.NONE;

  /** A hash of the order of its rows, if it has no ORDER BY. */
  public long orderHash;

  /** What it {@link NoticeDigest} short of an error. */
  public long notices;

  /** What the commit raised, if its transaction ended with it and no COMMIT. */
  public long commitNotices;

  /** The server's own {@link Warnings} at that commit. */
  public List<String> commitWarnings = List.of();

  /** If it was bound again, how many transactions ended between its first Bind and its last. */
  public int endedWhileBinding;

  /** Whether it ran under an older snapshot than the capture's first. This is not stored. */
  public boolean beforeBase;

  /** Whether it ran on a replica, and the order has no sure place for it. This is not stored. */
  public boolean misplaced;

  /** Its transaction's row changes in this stretch of the server's log are its own. */
  public long loggedFrom;

  public long loggedTo;

  public Exchange(Type type, long session) {
    this.type = type;
    this.session = session;
  }

  /** Ends a session whose statement was still running when its stream was sealed. */
  public static Exchange cutOff(long session) {
    var goodbye = new Exchange(Type.GOODBYE, session);
    goodbye.start = Long.MAX_VALUE;
    return goodbye;
  }

  /** A record of no session, which only carries a horizon. */
  public static Exchange heartbeat(long time) {
    var goodbye = new Exchange(Type.GOODBYE, 0);
    goodbye.start = time;
    return goodbye;
  }

  /**
   * A heartbeat which says that a session's open transaction has only read, and that all its
   * statements so far are in earlier records.
   */
  public static Exchange stillOpen(long session, long time) {
    Exchange heartbeat = heartbeat(time);
    heartbeat.number = session;
    return heartbeat;
  }

  /** Changes a block so that its horizons take the part of a reader up to there for a whole. */
  public static List<Exchange> splitReaders(List<Exchange> block) {
    for (Exchange record : block) {
      record.horizon += record.pastReaders;
      if (record.isHeartbeat() && record.number != 0) {
        record.type = Type.STILL_OPEN;
        record.session = record.number;
      }
    }
    return block;
  }

  /** Whether a goodbye's session may have ended well before its gateway heard of that. */
  public boolean isLateGoodbye() {
    return closing != 0 && (closing < horizon || start - closing > PROMPT_MICROS);
  }

  /** About when its client sent it. */
  public long sent() {
    return is(Flag.PASSIVE) ? Math.max(start, end - outcome.micros()) : start;
  }

  public boolean isHeartbeat() {
    return type == Type.GOODBYE && session == 0;
  }

  /** Whether it is a heartbeat that tells how far its stream's replica has come. */
  public boolean isTick() {
    return isHeartbeat() && sight.from() != 0;
  }

  public boolean isOnAReplica() {
    return (session & REPLICA_SESSION) != 0;
  }

  public boolean isCutOff() {
    return start == Long.MAX_VALUE;
  }

  /** Whether its transaction goes on after it. */
  public boolean isAmidTransaction() {
    return (type == Type.STATEMENT || type == Type.MORE_ROWS || is(Flag.LEFT_OPEN))
        && !is(Flag.COMMITS)
        && !is(Flag.ROLLS_BACK);
  }

  public boolean is(Flag flag) {
    return flags.contains(flag);
  }

  public void set(Flag flag, boolean on) {
    if (on) {
      flags.add(flag);
    } else {
      flags.remove(flag);
    }
  }

  /** Raw streams share the capture's block format, with the record's place as its key. */
  public Request toRequest(long place) {
    set(Flag.PROBED_AFTER_BIND, bound != null);
    var out = new ByteWriter().int8(type.ordinal() | HAS_OPTIONAL).value(flags, FLAGS);
    out.varint(number).signed(end - start).signed(closing == 0 ? 0 : closing - start);
    out.signed(horizon - start).varint(xid).varint(now);
    for (Snapshot snapshot : Arrays.asList(before, after)) {
      out.bool(snapshot != null);
      if (snapshot != null) {
        snapshot.writeTo(out, start);
      }
    }
    if (bound != null) {
      bound.writeTo(out, start);
    }
    if (is(Flag.DESCRIBED)) {
      out.int32(columnNames);
    }
    out.list(sortColumns, RecordCodecs.NATURAL).list(origins, Origin.CODEC).list(draws, Draw.CODEC);
    OPTIONAL.write(this, out);
    var call = new Call(statement, arguments, out.bytes(copyData).raw(rowOrder).toArray());
    return new Request(
        new OrderKey(place, 0),
        session,
        // The kind serves only the stream's counts. Ordering finds the true one.
        type == Type.STATEMENT ? Request.Kind.READ : Request.Kind.AUXILIARY,
        false,
        false,
        start,
        call,
        List.of(),
        List.of(),
        outcome,
        Request.Check.EXACT);
  }

  /** Reads a block of a raw stream. */
  public static List<Exchange> allOf(List<Request> block) {
    var snapshots = new Snapshot.Reader();
    return block.stream().map(request -> of(request, snapshots)).toList();
  }

  private static Exchange of(Request request, Snapshot.Reader snapshots) {
    var in = new ByteReader(request.call().context());
    int first = in.int8();
    var exchange = new Exchange(Type.values()[first & ~HAS_OPTIONAL], request.session());
    exchange.flags.addAll(in.value(FLAGS));
    long start = request.startMicros();
    exchange.statement = request.call().statement();
    exchange.arguments = request.call().arguments();
    exchange.outcome = request.outcome();
    exchange.start = start;
    exchange.number = in.varint();
    exchange.end = start + in.signed();
    exchange.closing = start + in.signed();
    exchange.horizon = start + in.signed();
    exchange.xid = in.varint();
    exchange.now = in.varint();
    exchange.before = in.bool() ? snapshots.read(in, start) : null;
    exchange.after = in.bool() ? snapshots.read(in, start) : null;
    exchange.bound = exchange.is(Flag.PROBED_AFTER_BIND) ? snapshots.read(in, start) : null;
    exchange.columnNames = exchange.is(Flag.DESCRIBED) ? in.int32() : 0;
    exchange.sortColumns = in.list(RecordCodecs.NATURAL);
    exchange.origins = in.list(Origin.CODEC);
    exchange.draws = in.list(Draw.CODEC);
    if ((first & HAS_OPTIONAL) != 0) {
      OPTIONAL.read(exchange, in);
    } else {
      exchange.notices = NoticeDigest.UNKNOWN;
      exchange.commitNotices = NoticeDigest.UNKNOWN;
    }
    exchange.copyData = in.bytes();
    exchange.rowOrder = in.raw(in.remaining());
    return exchange;
  }
}
