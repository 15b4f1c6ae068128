package reprise.postgres.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Exchange;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** All that a statement's text may do, followed through views, triggers, keys and routines. */
public final class Effects {
  /** How a table is accessed. */
  enum Mode {
    READ,
    /** A foreign key's check, which locks only against changes to the key. */
    SHARE,
    LOCK,
    INSERT,
    UPDATE,
    DELETE
  }

  /**
   * One access to a table.
   *
   * @param uses the columns whose values matter to the statement
   * @param exposed those that it reads with no lock, so that they may change while it runs
   * @param changes those that it writes
   * @param own true for the statement's own target, whose rows its row count counts, and for the
   *     check of a foreign key that its own update leaves as it is
   */
  record Access(
      Table table, Mode mode, Rows rows, long uses, long exposed, long changes, boolean own) {
    /** Whether it may give rows other keys than those by which it finds them. */
    boolean movesRows() {
      return mode == Mode.UPDATE && (changes & Table.EXISTENCE) != 0;
    }

    /** The server checks such a key only in a row that the same transaction has written before. */
    boolean isRecheck() {
      return own && mode == Mode.SHARE;
    }
  }

  /**
   * A value that the database makes up.
   *
   * @param table null if the statement's own code asks for it
   * @param sequence empty if it comes from elsewhere
   */
  record Generated(@Nullable Table table, String column, String sequence) {}

  final List<Access> accesses = new ArrayList<>();

  final IdentityHashMap<Access, Selection> selections = new IdentityHashMap<>(2);

  /** For tables with {@link Namesakes}: the schema, or empty for the session's search path. */
  final IdentityHashMap<Access, String> schemas = new IdentityHashMap<>(0);

  final List<Sightings.Shown> shown = new ArrayList<>(0);

  /** Those reads that come to the same under any plan, even if two rows have one unique key. */
  final Set<Access> totals = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Those writes that reach every row of their tables. */
  final Set<Access> unconditional = Collections.newSetFromMap(new IdentityHashMap<>(0));

  final Set<Generated> generated = new LinkedHashSet<>();

  /** The columns with such values that it may fill by itself. */
  final Set<Generated> given = new HashSet<>(0);

  /** What its inserts give each of their tables' {@link Table#contestedKeys}. */
  final IdentityHashMap<Access, List<Rows>> uniqueValues = new IdentityHashMap<>(0);

  /** The tables in which a row may be skipped after it has got its values. */
  final Set<Table> mayDropRows = new HashSet<>(0);

  /** The tables in which it skips locked rows. */
  final Set<Table> skipping = new LinkedHashSet<>(0);

  final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);

  /** The sequences whose current values it asks for. An empty name may be any. */
  final Set<String> asksBeforeDrawing = new HashSet<>(0);

  final Set<String> asksAfterDrawing = new HashSet<>(0);

  /** The indexes of the parameters that become dates or times. */
  final Set<Integer> timeParameters = new HashSet<>(0);

  /** The database's own that it may call. */
  final Set<Catalog.Routine> routines = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** For each table, the columns whose text it may cast to a time. */
  final Map<Table, Long> castToTime = new HashMap<>(0);

  /** It may cast any text that it reads to a time. */
  boolean castsAnyToTime;

  /** It has a constant with a word such as {@code now}. */
  boolean hasTimeWord;

  /** Its constants that are parts of such a word. */
  final Set<String> timeWordParts = new HashSet<>(0);

  final Concatenations concatenations = new Concatenations();

  /** Its own text has a time whose meaning depends on the session's time zone. */
  boolean hasZonedTime;

  /** So has a routine that it calls. */
  boolean callsZonedTime;

  final Recomputed recomputed = new Recomputed();
  public final Channels channels = new Channels();
  public final BadRows badRows = new BadRows();
  Verb verb = Verb.QUERY;
  Tokens command = new Tokens(List.of());

  /** It runs code that cannot be read, and so may touch anything. */
  boolean opaque;

  /** It runs code that cannot be read, but that is stable and so cannot write. */
  boolean readsAnything;

  boolean readsClock;

  /** It calls volatile code, each statement of which takes a snapshot of its own. */
  boolean manySnapshots;

  /** It may have an effect though its row count is 0. */
  boolean indirect;

  /** It may wait for a lock and then not keep it. */
  boolean loose;

  /** Its own INSERT skips the rows that are there already. */
  boolean skipsConflicts;

  boolean advisoryLocks;
  boolean advisoryUnlocks;
  boolean awaitsAdvisoryLocks;

  /** It takes advisory locks that outlast its transaction. */
  boolean keepsAdvisoryLocks;

  final AdvisoryKeys advisoryKeys = new AdvisoryKeys();

  /** It may read or set a sequence without drawing from it. */
  boolean peeksAtSequences;

  boolean defers;

  /** It fires a trigger that may run at its transaction's commit. */
  boolean defersCode;

  boolean maySubcommit;
  boolean catchesConflicts;
  boolean catchesDeadlocks;

  /** It takes table locks that keep readers out. */
  boolean exclusive;

  boolean changesSession;

  boolean commandsServer;

  /** Its own text calls {@code set_config}. */
  boolean setsConfig;

  /** An EXECUTE is read behind the statement that it runs. */
  boolean executes;

  /** Whether it calls a function that runs the SQL in its arguments. */
  boolean runsGivenQuery;

  boolean notifies;

  /** Only the number of its rows is defined. */
  boolean anyRows;

  /** It handles its rows in the order of its text or its input. */
  boolean fixedOrder;

  /** It makes up values for rows in an order that its row count says nothing about. */
  boolean unordered;

  /** It draws values in code that catches errors. A replay hands an undone one out again. */
  boolean mayUndoDraws;

  /** Its own write may break a unique key, or fire triggers, differently in another row order. */
  boolean orderMatters;

  /** It may write several rows, in the order in which it finds them. */
  boolean manyRows;

  /** It uses a value that is not recorded, and is neither a time nor a new identifier. */
  boolean erratic;

  /** It is a COPY into a column that may hold a date or a time. */
  boolean copiesTimes;

  /** It puts a setting's name together, from parts that its text does not show. */
  boolean joinsSettingName;

  /** It may raise the text of a caught error, which may be that of any of several bad rows. */
  boolean raisesCaughtError;

  boolean readsSettings;
  boolean readsUser;

  /** It adds values up, which for floating-point ones depends on their order. */
  boolean sums;

  /** It may call a routine of the database's own that has the name of sum, round or the like. */
  boolean overloadsSums;

  /** It is opaque only for dynamic SQL that is built from parts of plain queries. */
  boolean opaqueByQueries;

  /** Gives its effects without those of the triggers that run after its rows are written. */
  Supplier<Effects> withoutAfterTriggers = () -> this;

  private volatile @Nullable Effects early;

  /** It reaches code that may change the schema. */
  boolean definesInCode;

  /** Gives its effects without those changes. */
  Supplier<Effects> withoutDefinitions = () -> this;

  private volatile @Nullable Effects undefining;

  /** Whether its result is one row, or has one order only. */
  boolean totallyOrdered;

  /**
   * Whether it has one row at most, or lists its rows, so that a row limit always does the same.
   */
  boolean leavesNoChoice;

  boolean orderOpen;
  boolean oneRow;

  /** Null unless it is a query whose columns have no say in which rows it has. */
  @Nullable ResultParts parts;

  /** How many rows its own INSERT lists. */
  int listedRows;

  boolean returnsNewLargeObject;
  @Nullable OwnWrite ownWrite;
  @Nullable StoredCalls storedCalls;

  /** Whether a replay would get another value, and loses nothing by taking production's instead. */
  boolean onlyMakesUpAValue() {
    return (doubts.contains(Doubt.VOLATILE)
            || doubts.contains(Doubt.SERVER_STATE)
            || (opaque && doubts.contains(Doubt.REMOTE)))
        && !changesRows();
  }

  /** Any update moves its row, which may show in a scan's order or in a system column. */
  boolean ignoresRowOrder() {
    return doubts.isEmpty() && (totallyOrdered || (orderOpen && !anyRows));
  }

  boolean changesRows() {
    for (Access access : accesses) {
      if (access.changes != 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether it changes at least as many rows as it counts, and none if it counts none. */
  boolean countsItsWrites() {
    for (Access access : accesses) {
      if (access.own && access.changes != 0) {
        return !indirect && access.table.traced != null;
      }
    }
    return false;
  }

  /** Whether its text alone leaves open what it writes. */
  boolean isObscure() {
    return opaque || command.is(0, "execute");
  }

  Effects early() {
    Effects known = early;
    if (known == null) {
      known = withoutAfterTriggers.get();
      early = known;
    }
    return known;
  }

  /**
   * Those of one execution. A schema change gives its transaction an ID, so without one the code
   * made none. It makes none in a replay either, unless a doubt can lead it another way.
   */
  public Effects in(Exchange call) {
    if (!definesInCode || call.xid != 0 || call.outcome.failed()) {
      return this;
    }
    Effects known = undefining;
    if (known == null) {
      known = withoutDefinitions.get();
      undefining = known;
    }
    return known.doubts.isEmpty() ? known : this;
  }

  long count(Table table, Mode mode) {
    return accesses.stream().filter(it -> it.table == table && it.mode == mode).count();
  }

  /** The names of those in which it may update or delete rows. */
  public Stream<String> rewrittenTables() {
    return accesses.stream()
        .filter(it -> it.mode == Mode.UPDATE || it.mode == Mode.DELETE)
        .map(it -> it.table.name);
  }

  /** Whether it may meet a duplicate in the table and go on: it skips the row or catches errors. */
  boolean survivesDuplicates(Table table) {
    return skipsConflicts || (loose && (maySubcommit || mayDropRows.contains(table)));
  }

  /** Whether it may give up an insert unseen, and leaves nothing behind but rows that it writes. */
  public boolean onlyTriesToInsert() {
    return loose
        && !(opaque || exclusive || changesSession || usesAdvisoryLocks())
        && accesses.stream().noneMatch(it -> it.mode == Mode.LOCK)
        && accesses.stream().anyMatch(it -> it.mode == Mode.INSERT && survivesDuplicates(it.table));
  }

  /** Whether it may insert or update rows of a table. */
  public boolean stores(Table table) {
    return count(table, Mode.INSERT) + count(table, Mode.UPDATE) > 0;
  }

  /** Whether a conflict in a unique index of the table may make it do something else than fail. */
  public boolean handlesConflicts(Table table) {
    return mayDropRows.contains(table)
        || (count(table, Mode.INSERT) > 0 && count(table, Mode.UPDATE) > 0);
  }

  public Set<Catalog.Routine> routines() {
    return routines;
  }

  /** Whether it uses a table, a view or a routine that a migration can have changed. */
  public boolean usesOwnObjects() {
    return !routines.isEmpty() || accesses.stream().anyMatch(it -> !it.table.definitions.isEmpty());
  }

  public boolean mayWrite() {
    return opaque || changesSession || changesRows();
  }

  public Verb verb() {
    return verb;
  }

  /** The statement's own tokens. */
  public Tokens command() {
    return command;
  }

  public boolean readsClock() {
    return readsClock;
  }

  /** Whether its code may catch a serialization failure. */
  public boolean catchesConflicts() {
    return catchesConflicts;
  }

  public boolean catchesDeadlocks() {
    return catchesDeadlocks;
  }

  /** Whether it may open subtransactions, whose IDs no probe shows. */
  public boolean maySubcommit() {
    return maySubcommit || opaque;
  }

  /** Whether it runs code that may read what it has written itself. */
  public boolean seesOwnWrites() {
    return manySnapshots || opaque;
  }

  public boolean isLoose() {
    return loose || skipsConflicts;
  }

  public boolean skipsLockedRows() {
    return !skipping.isEmpty();
  }

  public boolean isExclusive() {
    return exclusive;
  }

  /** Whether it acts outside the database, also by dynamic SQL that an argument gives. */
  public boolean reachesOutside(List<byte @Nullable []> arguments) {
    return doubts.contains(Doubt.UNREPLAYED)
        || ((runsGivenQuery || doubts.contains(Doubt.UNREADABLE))
            && arguments.stream()
                .filter(Objects::nonNull)
                .anyMatch(it -> Outside.isInCode("EXECUTE ;" + new String(it, ISO_8859_1))));
  }

  public boolean isOpaque() {
    return opaque;
  }

  public boolean defers() {
    return defers;
  }

  public boolean defersCode() {
    return defersCode;
  }

  public boolean usesAdvisoryLocks() {
    return advisoryLocks || advisoryUnlocks;
  }

  public boolean awaitsAdvisoryLocks() {
    return awaitsAdvisoryLocks;
  }

  public boolean takesAdvisoryLocks() {
    return advisoryLocks;
  }

  /** Whether it is proved that the statement, and all that it calls, promises no order of rows. */
  public boolean leavesOrderOpen() {
    return orderOpen;
  }

  /** Whether it gives one row at most, as long as no key is seen twice. */
  public boolean givesOneRow() {
    return oneRow && !opaque;
  }

  /** Whether its snapshot alone decides its rows and their order, whenever they are fetched. */
  public boolean hasFixedRows() {
    return totallyOrdered
        && accesses.stream().allMatch(access -> access.mode == Mode.READ)
        && generated.isEmpty()
        && !(mayWrite() || usesAdvisoryLocks() || seesOwnWrites() || readsSession());
  }

  /** Whether it is a query with an ORDER BY, and not the EXECUTE of one. */
  public boolean sortsItself() {
    return !isExecute() && !OrderBy.items(command).isEmpty();
  }

  boolean isExecute() {
    return executes;
  }

  public boolean setsConfig() {
    return setsConfig;
  }

  /** Whether it, or code that it reaches, has a command on roles, databases or the server. */
  public boolean commandsServer() {
    return commandsServer;
  }

  /** Whether it, or code that it reaches, may send a notification. */
  public boolean notifies() {
    return notifies;
  }

  public boolean changesSession() {
    return changesSession;
  }

  public boolean readsSettings() {
    return readsSettings || opaque;
  }

  /** Whether it asks for anything that its session's earlier transactions left. */
  public boolean readsSession() {
    return readsSettings() || readsUser || !asksBeforeDrawing.isEmpty();
  }
}
