package reprise.postgres.directions;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.generated.ExecutionValues;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.OptionalFields;
import reprise.postgres.raw.RecordCodecs;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.ResultColumns;
import reprise.postgres.result.RowOrder;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.state.describe.Needs.Causes;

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
    APPLY,
    /** A command of two-phase commit, without its ID. The one argument tells that apart. */
    TWO_PHASE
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
     * It had no effect or is in doubt, and is undone if it fails, so that an error leaves its
     * transaction whole.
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
    /** Its {@link DescribedTypes#keptParameters} may have been inferred under an earlier schema. */
    AGED_TYPES,
    /**
     * It is one of a statement's several steps, which a {@link
     * reprise.postgres.replay.execute.PlaceSearch} runs.
     */
    SEEKS_PLACE,
    /** It is not the last of those. It is undone unless it does what production's did. */
    PROVISIONAL,
    /** If not, the statement is then bound, so that its last step can run under this snapshot. */
    BINDS,
    /** It may run only under such snapshots. */
    RUNS_AS_BOUND,
    /**
     * It is a slow query, whose {@link reprise.postgres.replay.compare.SecondQueries} are bound
     * before it runs.
     */
    BINDS_SECOND_QUERIES,
    /** It is in no doubt as long as it finds production's rows locked. */
    SKIPS_LOCKED,
    /**
     * A run as bound is undone even if it fits. Under an older snapshot than production's, it may
     * have locked rows that it does not return, and that others go on to write. So is an early try
     * of a read.
     */
    GIVES_UP_LOCKS,
    /** These two tell how its check of a row's xmin came out in production. */
    VERSION_HOLDS,
    VERSION_IS_STALE,
    /** It runs code that cannot be read, which may drop prepared statements. */
    MAY_DEALLOCATE,
    /** Its last try is undone even if it succeeds: production's found nothing to do. */
    NEVER_STAYS,
    /**
     * Its failure frees a sequence's lock, which a failure behind the {@link #GUARD} would keep.
     */
    FREES_SEQUENCES,
    /** It seeks the place of a query that locks nothing. */
    PLACES_A_READ,
    /** No probe gives an order to the commits on both sides of this place. */
    AMID_UNORDERED,
    /** It is one of the steps of a {@link reprise.postgres.replay.execute.SnapshotSearch}. */
    KEEPS_SNAPSHOTS,
    /**
     * If it stays, so does its savepoint, and its transaction's later writes have the ID that its
     * locks have. A row with two IDs has a multixact, which keeps scans from marking it dead.
     */
    KEEPS_SAVEPOINT,
    /** It is all of its transaction and leaves nothing, so no later step misses it. */
    DISPENSABLE,
    /** Its only doubt is which snapshots it had. Under any one, it has one result. */
    ONLY_RACED,
    /** It skips locked rows of one queue, and keeps no order with the table's other queues. */
    OWN_QUEUE,
    /** It is one of the steps of a {@link reprise.postgres.replay.execute.SharedSnapshots}. */
    SHARES_SNAPSHOTS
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

  /** What nondeterminism can do to the result of a step that is in doubt. */
  public enum NondeterminismReach {
    ANYWHERE,
    /** No source of it is known, but code that cannot be followed may have one. */
    MAY_HIDE,
    /** It reaches only {@link #nondeterministicColumns}. */
    IN_ITS_COLUMNS
  }

  /** A savepoint that lets a doomed transaction give up its locks and keep its snapshot. */
  public static final String GUARD = "reprise_guard";

  private static final Set<Flag> OF_SIMPLE_QUERIES =
      EnumSet.of(
          Flag.DISPENSABLE,
          Flag.MAY_DEALLOCATE,
          Flag.FOREIGN_TEXT,
          Flag.REPEATABLE,
          Flag.VERSION_HOLDS,
          Flag.VERSION_IS_STALE,
          Flag.BEGIN_READ_COMMITTED,
          Flag.BEGIN_REPEATABLE_READ);

  /** The first byte, which no directions of formats 1 to 3 start with. */
  private static final byte MARK = 0x0E;

  private static final Codec<Action> ACTION = RecordCodecs.oneOf(Action.class);
  private static final Codec<Set<Flag>> FLAGS = RecordCodecs.setOf(Flag.class);
  private static final OptionalFields<Directions> OPTIONAL =
      new OptionalFields<>(new Directions(Action.RUN))
          .with(
              RecordCodecs.HASH,
              d -> d.described.columnNames,
              (d, v) -> d.described.columnNames = v)
          .with(Codec.LONG, d -> d.inputs.now, (d, v) -> d.inputs.now = v)
          .with(
              RecordCodecs.listOf(ExecutionValues.Given.CODEC),
              d -> d.inputs.given,
              (d, v) -> d.inputs.given = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              d -> d.order.sortColumns,
              (d, v) -> d.order.sortColumns = v)
          .with(Codec.BYTES, d -> d.order.rows, (d, v) -> d.order.rows = v)
          .with(RecordCodecs.oneOf(Race.class), d -> d.race, (d, v) -> d.race = v)
          .with(Codec.STRING, d -> d.rollBackTo, (d, v) -> d.rollBackTo = v)
          .with(RecordCodecs.NATURAL, d -> d.rowLimit, (d, v) -> d.rowLimit = v)
          .with(Codec.BYTES, d -> d.inputs.copyData, (d, v) -> d.inputs.copyData = v)
          .with(RecordCodecs.oneOf(AccessMode.class), d -> d.accessMode, (d, v) -> d.accessMode = v)
          .with(RecordCodecs.setOf(Difference.class), d -> d.excuses, (d, v) -> d.excuses.addAll(v))
          .with(RecordCodecs.DIGEST, d -> d.order.hash, (d, v) -> d.order.hash = v)
          .with(Codec.BYTES, d -> d.order.chosenRows, (d, v) -> d.order.chosenRows = v)
          .with(RecordCodecs.DIGEST, d -> d.notices, (d, v) -> d.notices = v)
          .with(RecordCodecs.listOf(Codec.STRING), d -> d.portals, (d, v) -> d.portals = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              d -> d.confined.doubtedColumns,
              (d, v) -> d.confined.doubtedColumns = v)
          .with(Codec.BYTES, d -> d.confined.steadyRows, (d, v) -> d.confined.steadyRows = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.HASH),
              d -> d.described.modifiers,
              (d, v) -> d.described.modifiers = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.HASH),
              d -> d.described.parameters,
              (d, v) -> d.described.parameters = v)
          .with(RecordCodecs.listOf(Codec.STRING), d -> d.warnings, (d, v) -> d.warnings = v)
          .with(Codec.BYTES, d -> d.edits, (d, v) -> d.edits = v)
          .with(
              RecordCodecs.listOf(Codec.STRING),
              d -> d.writtenTables,
              (d, v) -> d.writtenTables = v)
          .with(
              RecordCodecs.oneOf(NondeterminismReach.class),
              d -> d.nondeterminism,
              (d, v) -> d.nondeterminism = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              d -> d.nondeterministicColumns,
              (d, v) -> d.nondeterministicColumns = v)
          .with(Codec.BYTES, d -> d.confined.columnSums, (d, v) -> d.confined.columnSums = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              d -> d.confined.summedColumns,
              (d, v) -> d.confined.summedColumns = v)
          .with(Codec.BYTES, d -> d.confined.firstRows, (d, v) -> d.confined.firstRows = v)
          .with(Codec.LONG, d -> d.races, (d, v) -> d.races = v)
          .with(Codec.LONG, d -> d.ownRace, (d, v) -> d.ownRace = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.HASH),
              d -> d.described.keptParameters,
              (d, v) -> d.described.keptParameters = v)
          .with(
              RecordCodecs.listOf(RecordCodecs.NATURAL),
              d -> d.described.versionColumns,
              (d, v) -> d.described.versionColumns = v)
          .with(RecordCodecs.NATURAL, d -> d.described.twin, (d, v) -> d.described.twin = v)
          .with(Codec.LONG, d -> d.search, (d, v) -> d.search = v);

  public Action action;
  public final DescribedTypes described = new DescribedTypes();
  public final ExpectedOrder order = new ExpectedOrder();
  public final ConfinedDoubt confined = new ConfinedDoubt();
  public final StepInputs inputs = new StepInputs();
  public Race race = Race.NONE;

  /** If it has to do with races, the {@link Causes} that it depends on, and its own among them. */
  public long races = Causes.ALL;

  public long ownRace = Causes.ALL;
  public final Set<Flag> flags = EnumSet.noneOf(Flag.class);

  /** That of a transaction which begins here. Formats 1 to 3 did not record it. */
  public AccessMode accessMode = AccessMode.READ_WRITE;

  /** A savepoint to roll back to afterwards, or empty. */
  public String rollBackTo = "";

  /** Tells apart a session's statements that seek their places at the same time. */
  public long search;

  /** How many rows to fetch, or 0 for all. */
  public int rowLimit;

  /** Production's own {@link Warnings}. */
  public List<String> warnings = List.of();

  /** The {@link UnnamedPortals} that it returned in production. */
  public List<String> portals = List.of();

  /** What it {@link NoticeDigest} in production, short of an error. */
  public long notices = NoticeDigest.NONE;

  /** What its doubts can cause. */
  public final Set<Difference> excuses = EnumSet.noneOf(Difference.class);

  /** Production's row changes, as {@link Edit#encode} gives them, or nothing. */
  public byte[] edits = RowOrder.NONE;

  /** If its last try is to be mended with those, all tables that it may write. */
  public List<String> writtenTables = List.of();

  public NondeterminismReach nondeterminism = NondeterminismReach.ANYWHERE;
  public List<Integer> nondeterministicColumns = List.of();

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
  public void followContainedRaces() {
    mayFitNowhere(Race.AFTER);
  }

  /** Takes what a record says of its statement's text, parameters and columns. */
  public void describeAs(Exchange record) {
    if (record.is(Exchange.Flag.FOREIGN_TEXT)) {
      flags.add(Flag.FOREIGN_TEXT);
    }
    described.columnNames = record.columnNames;
    described.modifiers = record.modifiers;
    described.parameters = record.describedParameters;
    described.keptParameters = record.keptParameters;
    described.twin = record.twin;
  }

  /** If so, it has no messages, warnings or modifiers. */
  public boolean isFromEarlierFormat() {
    return notices == NoticeDigest.UNKNOWN;
  }

  public boolean hasColumns() {
    return described.columnNames != ResultColumns.UNKNOWN;
  }

  /** Leaves out what only the first of a step's several sendings may do. */
  public void noteSent() {
    flags.removeAll(Set.of(Flag.BEGIN_READ_COMMITTED, Flag.GUARD, Flag.NEWLY_PREPARED));
  }

  /** Leaves the statement out, and keeps what comes before and after it. */
  public void skip() {
    action =
        switch (action) {
          case RUN, LAST_TRY -> Action.SKIP;
          case TRY -> Action.NOTHING;
          default -> action;
        };
  }

  /** Whether there is nothing to send. */
  public boolean isEmpty() {
    return action == Action.NOTHING && flags.isEmpty() && rollBackTo.isEmpty();
  }

  /** Whether the statement runs whole and unprepared, with at most a BEGIN before it. */
  public boolean onlyRuns() {
    return action == Action.RUN
        && OF_SIMPLE_QUERIES.containsAll(flags)
        && rollBackTo.isEmpty()
        && inputs.now == 0
        && rowLimit == 0
        && portals.isEmpty()
        && inputs.given.isEmpty();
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
