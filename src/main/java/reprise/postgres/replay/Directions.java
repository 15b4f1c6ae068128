package reprise.postgres.replay;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.postgres.objects.Values;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.RowOrder;

/** How to run one step: the context that the ordering pass gives each call. */
public final class Directions {
  /** What to do with the step's statement. */
  public enum Action {
    RUN,
    /** Run it, briefly if a lock is in the way, and undo it. Remember if it matched production. */
    TRY,
    /** As {@link #TRY}, and answer with the try that matched, or else with this one. */
    LAST_TRY,
    /** Fail its transaction without running it. */
    FAIL,
    /** Only what the other directions say. */
    NOTHING,
    /** It cannot be run, so answer with what matches nothing. */
    SKIP,
    COMMIT,
    ROLL_BACK,
    /** Answer with what the deferred constraints say, and roll back. */
    CHECK_AND_ROLL_BACK,
    /** The one argument is a session's state. */
    CONNECT,
    DISCONNECT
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
    /** It changes nothing, so it may be run again to find which of its rows tie. */
    REPEATABLE
  }

  /** A savepoint that lets a doomed transaction give up its locks and keep its snapshot. */
  public static final String GUARD = "reprise_guard";

  private static final Set<Flag> DESCRIPTIVE = EnumSet.of(Flag.FOREIGN_TEXT, Flag.REPEATABLE);

  public final Action action;
  public final Set<Flag> flags = EnumSet.noneOf(Flag.class);

  /** A savepoint to roll back to afterwards, or empty. */
  public String rollBackTo = "";

  /** What {@code now()} gives, or 0 if that is not asked. */
  public long now;

  /** How many rows to fetch, or 0 for all. */
  public int rowLimit;

  public List<Values.Given> given = List.of();
  public List<Integer> sortColumns = List.of();
  public byte[] copyData = Exchange.NOTHING.sample();

  /** Production's {@link RowOrder}, if the sort columns do not show all of it. */
  public byte[] rowOrder = RowOrder.NONE;

  public Directions(Action action) {
    this.action = action;
  }

  public boolean is(Flag flag) {
    return flags.contains(flag);
  }

  /** Whether there is nothing to send. */
  boolean isEmpty() {
    return action == Action.NOTHING && flags.isEmpty() && rollBackTo.isEmpty();
  }

  /** Whether the statement runs whole and unprepared, with nothing before or after it. */
  boolean onlyRuns() {
    return action == Action.RUN
        && DESCRIPTIVE.containsAll(flags)
        && rollBackTo.isEmpty()
        && now == 0
        && rowLimit == 0
        && given.isEmpty();
  }

  public byte[] encode() {
    var out = new ByteWriter(32).int8(action.ordinal());
    out.int8(flags.stream().mapToInt(flag -> 1 << flag.ordinal()).sum());
    out.string(rollBackTo).varint(now).varint(rowLimit);
    out.list(given, Values.Given.CODEC).list(sortColumns, Exchange.COLUMN);
    return out.bytes(copyData).raw(rowOrder).toArray();
  }

  public static Directions decode(byte[] context) {
    var in = new ByteReader(context);
    var directions = new Directions(Action.values()[in.int8()]);
    int bits = in.int8();
    for (Flag flag : Flag.values()) {
      if ((bits >> flag.ordinal() & 1) != 0) {
        directions.flags.add(flag);
      }
    }
    directions.rollBackTo = in.string();
    directions.now = in.varint();
    directions.rowLimit = in.smallVarint();
    directions.given = in.list(Values.Given.CODEC);
    directions.sortColumns = in.list(Exchange.COLUMN);
    directions.copyData = in.bytes();
    directions.rowOrder = in.raw(in.remaining());
    return directions;
  }
}
