package reprise.postgres.replay;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.postgres.base.Needs.Causes;
import reprise.postgres.objects.Difference;
import reprise.postgres.objects.Values;
import reprise.postgres.raw.Codecs;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.OptionalFields;
import reprise.postgres.rows.Edit;
import reprise.postgres.server.Raised;
import reprise.postgres.server.ResultColumns;
import reprise.postgres.server.RowOrder;
import reprise.postgres.server.SteadyColumns;
import reprise.postgres.server.Warnings;
import reprise.postgres.text.AccessMode;
import reprise.postgres.text.Sums;

/**
 * How to run one step: the context that the ordering pass gives each call. Its enums and optional
 * fields are stored by their places, so new ones go last.
 */
public final class Directions {
  /** What to do with the step's statement. */
  public enum Action {
    RUN,
    /** Run it, briefly if a lock is in the way, and undo it. Remember if it matched production. */
    TRY,
    /**
     * As {@link #TRY}, and answer with the try that matched, or else with this one. What it did
     * stays if it succeeded as a query, or with production's result.
     */
    LAST_TRY,
    /** Fail its transaction without running it. */
    FAIL,
    /** Only what the other directions say. A LOCK is checked and not held. */
    NOTHING,
    /** It cannot be run, so answer with what matches nothing. */
    SKIP,
    COMMIT,
    ROLL_BACK,
    /** Answer with what the deferred constraints say, and roll back. */
    CHECK_AND_ROLL_BACK,
    /** The one argument is a session's state. */
    CONNECT,
    DISCONNECT,
    /** Only parse and describe it, outside any transaction. */
    PREPARE,
    /** It has no statement, and makes its {@link #edits}. */
    APPLY
  }

  /** What comes before the statement, and how it is sent. */
  public enum Flag {
    BEGIN_READ_COMMITTED,
    BEGIN_REPEATABLE_READ,
    /** Sets {@link #GUARD} right after BEGIN. */
    GUARD,
    TAKE_SNAPSHOT,
    FOREIGN_TEXT,
    PREPARED,
    /** An earlier statement with its text may have had other columns, and is not used again. */
    NEWLY_PREPARED,
    /**
     * It changes nothing, so it may be run again to find which rows tie or could be chosen, or to
     * bound its sums.
     */
    REPEATABLE,
    /** The plan and the order of rows may decide whether a row's values make it fail. */
    MAY_MEET_BAD_ROW,
    /**
     * It had no effect, and is undone if it fails, so that an error leaves its transaction whole.
     */
    UNDONE,
    /** It had no effect, and is all of its transaction. */
    LONE_READ,
    /** Another result may mean that it has locked other rows, so its last try is then undone. */
    CHOOSES_ROWS,
    /** It is mended, and must write just as many rows as in production, in all its tables. */
    COUNTS_WRITES,
    /**
     * It may have given up an insert while others raced it. The server counts such a row as
     * written, so the same result from any try has to do.
     */
    GAVE_UP_INSERT,
    /** It may meet a bad row, and its doubts are not such as put its transaction in doubt too. */
    ALONE_IN_DOUBT,
    /** It is mended, and depends on a write that raced. Its result is in doubt anyway. */
    MENDED_AFTER_RACE,
    /** As {@link Exchange.Flag#EXTENDED}. */
    EXTENDED,
    /** Production may have inferred its {@link #keptParameters} under an earlier schema. */
    AGED_TYPES,
    /** It is one of a statement's several steps, which a {@link PlaceSearch} runs. */
    SEEKS_PLACE,
    /** It is not the last of those. It is undone unless it does what production's did. */
    PROVISIONAL,
    /** If not, the statement is then bound, so that its last step can run under this snapshot. */
    BINDS,
    /** It may run only under such snapshots. */
    RUNS_AS_BOUND,
    /** It is a slow query, whose {@link SecondQueries} are bound before it runs. */
    BINDS_SECOND_QUERIES,
    /** It is in no doubt as long as it finds production's rows locked. */
    SKIPS_LOCKED,
    /**
     * A run as bound is undone even if it fits. Under an older snapshot than production's, it may
     * have locked rows that it does not return, and that others go on to write.
     */
    GIVES_UP_LOCKS
  }

  /** What a step has to do with writes that raced with commits in production. */
  public enum Race {
    NONE,
    /** It raced, and the same result proves that it had the same effect. */
    SHOWN,
    /** It raced, and may have another effect with the same result. */
    UNSEEN,
    /** It depends on a write that raced. */
    AFTER,
    /** It raced, and can have had another effect only if it comes to more rows. */
    COUNTED
  }

  /** What chance can do to the result of a step that is in doubt. */
  public enum ChanceReach {
    ANYWHERE,
    /** No source of it is known, but code that cannot be followed may have one. */
    MAY_HIDE,
    /** It reaches only {@link #chanceColumns}. */
    IN_ITS_COLUMNS
  }

  /** A savepoint that lets a doomed transaction give up its locks and keep its snapshot. */
  public static final String GUARD = "reprise_guard";

  private static final Set<Flag> OF_SIMPLE_QUERIES =
      EnumSet.of(
          Flag.FOREIGN_TEXT,
          Flag.REPEATABLE,
          Flag.BEGIN_READ_COMMITTED,
          Flag.BEGIN_REPEATABLE_READ);

  /** The first byte, which no directions of formats 1 to 3 start with. */
  private static final byte MARK = 0x0E;

  private static final Codec<Action> ACTION = Codecs.oneOf(Action.class);
  private static final Codec<Set<Flag>> FLAGS = Codecs.setOf(Flag.class);
  private static final OptionalFields<Directions> OPTIONAL =
      new OptionalFields<>(new Directions(Action.RUN))
          .with(Codecs.HASH, d -> d.columnNames, (d, v) -> d.columnNames = v)
          .with(Codec.LONG, d -> d.now, (d, v) -> d.now = v)
          .with(Codecs.listOf(Values.Given.CODEC), d -> d.given, (d, v) -> d.given = v)
          .with(Codecs.listOf(Codecs.NATURAL), d -> d.sortColumns, (d, v) -> d.sortColumns = v)
          .with(Codec.BYTES, d -> d.rowOrder, (d, v) -> d.rowOrder = v)
          .with(Codecs.oneOf(Race.class), d -> d.race, (d, v) -> d.race = v)
          .with(Codec.STRING, d -> d.rollBackTo, (d, v) -> d.rollBackTo = v)
          .with(Codecs.NATURAL, d -> d.rowLimit, (d, v) -> d.rowLimit = v)
          .with(Codec.BYTES, d -> d.copyData, (d, v) -> d.copyData = v)
          .with(Codecs.oneOf(AccessMode.class), d -> d.accessMode, (d, v) -> d.accessMode = v)
          .with(Codecs.setOf(Difference.class), d -> d.excuses, (d, v) -> d.excuses.addAll(v))
          .with(Codecs.DIGEST, d -> d.orderHash, (d, v) -> d.orderHash = v)
          .with(Codec.BYTES, d -> d.chosenRows, (d, v) -> d.chosenRows = v)
          .with(Codecs.DIGEST, d -> d.notices, (d, v) -> d.notices = v)
          .with(Codecs.listOf(Codec.STRING), d -> d.portals, (d, v) -> d.portals = v)
          .with(
              Codecs.listOf(Codecs.NATURAL), d -> d.doubtedColumns, (d, v) -> d.doubtedColumns = v)
          .with(Codec.BYTES, d -> d.steadyRows, (d, v) -> d.steadyRows = v)
          .with(Codecs.listOf(Codecs.HASH), d -> d.modifiers, (d, v) -> d.modifiers = v)
          .with(
              Codecs.listOf(Codecs.HASH),
              d -> d.describedParameters,
              (d, v) -> d.describedParameters = v)
          .with(Codecs.listOf(Codec.STRING), d -> d.warnings, (d, v) -> d.warnings = v)
          .with(Codec.BYTES, d -> d.edits, (d, v) -> d.edits = v)
          .with(Codecs.listOf(Codec.STRING), d -> d.writtenTables, (d, v) -> d.writtenTables = v)
          .with(Codecs.oneOf(ChanceReach.class), d -> d.chance, (d, v) -> d.chance = v)
          .with(Codecs.listOf(Codecs.NATURAL), d -> d.chanceColumns, (d, v) -> d.chanceColumns = v)
          .with(Codec.BYTES, d -> d.columnSums, (d, v) -> d.columnSums = v)
          .with(Codecs.listOf(Codecs.NATURAL), d -> d.summedColumns, (d, v) -> d.summedColumns = v)
          .with(Codec.BYTES, d -> d.firstRows, (d, v) -> d.firstRows = v)
          .with(Codec.LONG, d -> d.races, (d, v) -> d.races = v)
          .with(Codec.LONG, d -> d.ownRace, (d, v) -> d.ownRace = v)
          .with(Codecs.listOf(Codecs.HASH), d -> d.keptParameters, (d, v) -> d.keptParameters = v);

  public Action action;
  public Race race = Race.NONE;

  /** If it has to do with races, the {@link Causes} that it depends on, and its own among them. */
  public long races = Causes.ALL;

  public long ownRace = Causes.ALL;
  public final Set<Flag> flags = EnumSet.noneOf(Flag.class);

  /** That of a transaction which begins here. Formats 1 to 3 did not record it. */
  public AccessMode accessMode = AccessMode.READ_WRITE;

  /** A savepoint to roll back to afterwards, or empty. */
  public String rollBackTo = "";

  /** What {@code now()} gives, or 0 if that is not asked. */
  public long now;

  /** How many rows to fetch, or 0 for all. */
  public int rowLimit;

  /** Production's {@link ResultColumns#hashOfNames}. */
  public int columnNames = ResultColumns.UNKNOWN;

  /** Production's {@link ResultColumns#modifiers}. */
  public List<Integer> modifiers = List.of();

  /** The types of its parameters, if production described them to its client. */
  public List<Integer> describedParameters = List.of();

  /** As {@link Exchange#keptParameters}. */
  public List<Integer> keptParameters = List.of();

  /** Production's own {@link Warnings}. */
  public List<String> warnings = List.of();

  /** The {@link UnnamedPortals} that it returned in production. */
  public List<String> portals = List.of();

  public List<Values.Given> given = List.of();
  public List<Integer> sortColumns = List.of();
  public byte[] copyData = Exchange.NOTHING.sample();

  /** Production's {@link RowOrder}, if the sort columns do not show all of it. */
  public byte[] rowOrder = RowOrder.NONE;

  /** A hash of production's order of rows, if the query may promise one and has no ORDER BY. */
  public long orderHash;

  /** Production's rows as a {@link RowOrder}, if a LIMIT may have left their choice open. */
  public byte[] chosenRows = RowOrder.NONE;

  /** What it {@link Raised} in production, short of an error. */
  public long notices = Raised.NONE;

  /** What its doubts can cause. */
  public final Set<Difference> excuses = EnumSet.noneOf(Difference.class);

  /** The columns of its result to which its doubts are confined, or none if they are not. */
  public List<Integer> doubtedColumns = List.of();

  /** What production's first rows have in the other columns, as {@link SteadyColumns#hashes}. */
  public byte[] steadyRows = RowOrder.NONE;

  /** Production's {@link Exchange#columnSums}, if its doubts are confined. */
  public byte[] columnSums = RowOrder.NONE;

  /** Those of the doubted columns that are {@link Sums} of values in no doubt. */
  public List<Integer> summedColumns = List.of();

  /** If there are such columns, production's sample. */
  public byte[] firstRows = RowOrder.NONE;

  /** Production's row changes, as {@link Edit#encode} gives them, or nothing. */
  public byte[] edits = RowOrder.NONE;

  /** If its last try is to be mended with those, all tables that it may write. */
  public List<String> writtenTables = List.of();

  public ChanceReach chance = ChanceReach.ANYWHERE;
  public List<Integer> chanceColumns = List.of();

  public Directions(Action action) {
    this.action = action;
  }

  public boolean is(Flag flag) {
    return flags.contains(flag);
  }

  /** Has another outcome count as a lost race, of the given kind unless it has one already. */
  public void mayFitNowhere(Race kind) {
    if (race == Race.NONE || race == Race.AFTER) {
      boolean inherits = flags.remove(Flag.MENDED_AFTER_RACE) || race == Race.AFTER;
      races = (inherits ? races : 0) | Causes.CONTAINED;
      ownRace = Causes.CONTAINED;
      race = kind;
    }
  }

  /** Has another outcome count as undecidable once another statement has fitted nowhere. */
  void followContainedRaces() {
    mayFitNowhere(Race.AFTER);
  }

  /** Takes what a record says of its statement's text, parameters and columns. */
  public void describeAs(Exchange record) {
    if (record.is(Exchange.Flag.FOREIGN_TEXT)) {
      flags.add(Flag.FOREIGN_TEXT);
    }
    columnNames = record.columnNames;
    modifiers = record.modifiers;
    describedParameters = record.describedParameters;
    keptParameters = record.keptParameters;
  }

  /** If so, it has no messages, warnings or modifiers. */
  boolean isFromEarlierFormat() {
    return notices == Raised.UNKNOWN;
  }

  boolean hasColumns() {
    return columnNames != ResultColumns.UNKNOWN;
  }

  /** Leaves out what only the first of a step's several sendings may do. */
  void noteSent() {
    flags.removeAll(Set.of(Flag.BEGIN_READ_COMMITTED, Flag.GUARD, Flag.NEWLY_PREPARED));
  }

  /** Leaves the statement out, and keeps what comes before and after it. */
  void skip() {
    action =
        switch (action) {
          case RUN, LAST_TRY -> Action.SKIP;
          case TRY -> Action.NOTHING;
          default -> action;
        };
  }

  /** Whether there is nothing to send. */
  boolean isEmpty() {
    return action == Action.NOTHING && flags.isEmpty() && rollBackTo.isEmpty();
  }

  /** Whether the statement runs whole and unprepared, with at most a BEGIN before it. */
  boolean onlyRuns() {
    return action == Action.RUN
        && OF_SIMPLE_QUERIES.containsAll(flags)
        && rollBackTo.isEmpty()
        && now == 0
        && rowLimit == 0
        && portals.isEmpty()
        && given.isEmpty();
  }

  public byte[] encode() {
    var out = new ByteWriter(32).int8(MARK).value(action, ACTION).value(flags, FLAGS);
    OPTIONAL.write(this, out);
    return out.toArray();
  }

  public static Directions decode(byte[] context) {
    var in = new ByteReader(context);
    if (in.int8() != MARK) {
      return EarlierDirections.decode(context);
    }
    var directions = new Directions(in.value(ACTION));
    directions.flags.addAll(in.value(FLAGS));
    OPTIONAL.read(directions, in);
    return directions;
  }
}
