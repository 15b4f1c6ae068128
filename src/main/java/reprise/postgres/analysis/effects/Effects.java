package reprise.postgres.analysis.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.SerializableSupplier;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.ParameterUses;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.RowVersions;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** All that a statement's text may do, followed through views, triggers, keys and routines. */
public final class Effects {
  /** How a table is accessed. */
  public enum Mode {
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
  public record Access(
      Table table, Mode mode, RowReach rows, long uses, long exposed, long changes, boolean own) {
    /** Whether it may give rows other keys than those by which it finds them. */
    public boolean movesRows() {
      return mode == Mode.UPDATE && (changes & Table.EXISTENCE) != 0;
    }

    /** The server checks such a key only in a row that the same transaction has written before. */
    public boolean isRecheck() {
      return own && mode == Mode.SHARE;
    }
  }

  /**
   * A value that the database makes up.
   *
   * @param table null if the statement's own code asks for it
   * @param sequence empty if it comes from elsewhere
   */
  public record Generated(@Nullable Table table, String column, String sequence) {}

  public final List<Access> accesses = new ArrayList<>();

  public final IdentityHashMap<Access, Selection> selections = new IdentityHashMap<>(2);

  /**
   * For tables with {@link SameNamedTables}: the schema, or empty for the session's search path.
   */
  public final IdentityHashMap<Access, String> schemas = new IdentityHashMap<>(0);

  public final List<Shown> shown = new ArrayList<>(0);

  /** Those reads that come to the same under any plan, even if two rows have one unique key. */
  public final Set<Access> totals = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Those writes that reach every row of their tables. */
  public final Set<Access> unconditional = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** What its inserts give each of their tables' {@link Table#contestedKeys}. */
  public final IdentityHashMap<Access, List<RowReach>> uniqueValues = new IdentityHashMap<>(0);

  public final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);

  public final Concatenations concatenations = new Concatenations();

  public final Recomputed recomputed = new Recomputed();
  public final ReachedCode code = new ReachedCode();
  public final ErrorHandlers handlers = new ErrorHandlers();
  public final Writing writing = new Writing();
  public final Locking locking = new Locking();
  public final AdvisoryUse advisory = new AdvisoryUse();
  public final Generation generation = new Generation();
  public final TimeUse times = new TimeUse();
  public final SessionUse session = new SessionUse();
  public final ResultShape result = new ResultShape();
  public final Channels channels = new Channels();
  public final BadRows badRows = new BadRows();
  private final Map<Integer, RowReach.Parameter> parameters = new HashMap<>(0);

  /** The tables and views that its own text names, which the server locks before it runs it. */
  public final Set<Table> named = new HashSet<>(2);

  public Verb verb = Verb.QUERY;
  public Tokens command = new Tokens(List.of());

  /** An EXECUTE is read behind the statement that it runs. */
  public boolean executes;

  public boolean notifies;

  /** Gives its effects without those of the triggers that run after its rows are written. */
  public SerializableSupplier<Effects> withoutAfterTriggers = () -> this;

  private volatile @Nullable Effects early;

  /** Gives its effects without the changes that its code may make to the schema. */
  public SerializableSupplier<Effects> withoutDefinitions = () -> this;

  private volatile @Nullable Effects undefining;

  public final LargeObjectUse largeObjects = new LargeObjectUse();
  public @Nullable RowVersions versions;
  public @Nullable OwnWrite ownWrite;
  public @Nullable CallSites callSites;

  /** One of the client's, by its number. Only the analysis asks for one that it has not met. */
  public RowReach.Parameter parameter(int number) {
    return parameters.computeIfAbsent(
        number, _ -> new RowReach.Parameter(number - 1, new ParameterUses()));
  }

  /** Whether a replay would get another value, and loses nothing by taking production's instead. */
  public boolean onlyMakesUpAValue() {
    return (doubts.contains(Doubt.VOLATILE)
            || doubts.contains(Doubt.SERVER_STATE)
            || (code.opaque && doubts.contains(Doubt.REMOTE)))
        && !changesRows();
  }

  /** Any update moves its row, which may show in a scan's order or in a system column. */
  public boolean ignoresRowOrder() {
    return doubts.isEmpty() && (result.totallyOrdered || (result.orderOpen && !result.anyRows));
  }

  public boolean changesRows() {
    for (Access access : accesses) {
      if (access.changes != 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether it changes at least as many rows as it counts, and none if it counts none. */
  public boolean countsItsWrites() {
    for (Access access : accesses) {
      if (access.own && access.changes != 0) {
        return !writing.indirect && access.table.traced != null;
      }
    }
    return false;
  }

  /** Whether its text alone leaves open what it writes. */
  public boolean isObscure() {
    return code.opaque || command.is(0, "execute");
  }

  public Effects early() {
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
    if (!code.changesSchema || call.xid != 0 || call.outcome.failed()) {
      return this;
    }
    Effects known = undefining;
    if (known == null) {
      known = withoutDefinitions.get();
      undefining = known;
    }
    return known.doubts.isEmpty() ? known : this;
  }

  public long count(Table table, Mode mode) {
    long count = 0;
    for (Access access : accesses) {
      count += access.table == table && access.mode == mode ? 1 : 0;
    }
    return count;
  }

  /** The names of those in which it may update or delete rows. */
  public Stream<String> rewrittenTables() {
    return accesses.stream()
        .filter(it -> it.mode == Mode.UPDATE || it.mode == Mode.DELETE)
        .map(it -> it.table.name);
  }

  /** Whether it may meet a duplicate in the table and go on: it skips the row or catches errors. */
  public boolean survivesDuplicates(Table table) {
    return writing.skipsConflicts
        || (locking.mayWaitWithoutKeeping
            && (handlers.maySubcommit || writing.mayDropRows.contains(table)));
  }

  /** Whether it may give up an insert unseen, and leaves nothing behind but rows that it writes. */
  public boolean onlyTriesToInsert() {
    return locking.mayWaitWithoutKeeping
        && !(code.opaque || locking.exclusive || session.changes || usesAdvisoryLocks())
        && accesses.stream().noneMatch(it -> it.mode == Mode.LOCK)
        && accesses.stream().anyMatch(it -> it.mode == Mode.INSERT && survivesDuplicates(it.table));
  }

  /** Whether it may insert or update rows of a table. */
  public boolean stores(Table table) {
    return count(table, Mode.INSERT) + count(table, Mode.UPDATE) > 0;
  }

  /** Whether a conflict in a unique index of the table may make it do something else than fail. */
  public boolean handlesConflicts(Table table) {
    return writing.mayDropRows.contains(table)
        || (count(table, Mode.INSERT) > 0 && count(table, Mode.UPDATE) > 0);
  }

  public Set<Catalog.Routine> routines() {
    return code.routines;
  }

  /** Whether it uses a table, a view or a routine that a migration can have changed. */
  public boolean usesOwnObjects() {
    return !code.routines.isEmpty()
        || accesses.stream().anyMatch(it -> !it.table.definitions.isEmpty());
  }

  public boolean mayWrite() {
    return code.opaque || session.changes || changesRows() || largeObjects.hasEffect();
  }

  public Verb verb() {
    return verb;
  }

  /** The statement's own tokens. */
  public Tokens command() {
    return command;
  }

  public boolean readsClock() {
    return times.readsClock;
  }

  /** Whether its code may catch a serialization failure. */
  public boolean catchesConflicts() {
    return handlers.catchesConflicts;
  }

  public boolean catchesDeadlocks() {
    return handlers.catchesDeadlocks;
  }

  /** Whether it may open subtransactions, whose IDs no probe shows. */
  public boolean maySubcommit() {
    return handlers.maySubcommit || code.opaque;
  }

  /** Whether it runs code that may read what it has written itself. */
  public boolean seesOwnWrites() {
    return code.manySnapshots || code.opaque;
  }

  public boolean isLoose() {
    return locking.mayWaitWithoutKeeping || writing.skipsConflicts;
  }

  public boolean skipsLockedRows() {
    return !locking.skipping.isEmpty();
  }

  public boolean isExclusive() {
    return locking.exclusive;
  }

  /** Whether it acts outside the database, also by dynamic SQL that an argument gives. */
  public boolean reachesOutside(List<byte @Nullable []> arguments) {
    return doubts.contains(Doubt.UNREPLAYED)
        || ((code.runsGivenQuery || doubts.contains(Doubt.UNREADABLE))
            && arguments.stream()
                .filter(Objects::nonNull)
                .anyMatch(it -> Outside.isInCode("EXECUTE ;" + new String(it, ISO_8859_1))));
  }

  public boolean keepsDefinitions() {
    return locking.keepsDefinitions && !code.opaque;
  }

  /** Whether it may take table locks that keep readers out, itself or by its code. */
  public boolean mayLockTables() {
    return locking.exclusive || (code.opaque && !code.opaqueByQueries);
  }

  public boolean isOpaque() {
    return code.opaque;
  }

  /** Code that is opaque only for a LOCK is ordered against all tables, but has been followed. */
  public boolean mayWriteAnyRow() {
    return code.opaque
        && (code.readsAnything
            || code.commandsServer
            || !doubts.isEmpty()
            || code.definitions.isEmpty()
            || !code.definitions.stream().allMatch(it -> it.is(0, "lock")));
  }

  public boolean defers() {
    return writing.defersChecks;
  }

  public boolean defersCode() {
    return code.runsAtCommit;
  }

  /** Whether code may leave a trace that is no access to a table. */
  public boolean hasEffectsBeyondRows() {
    return usesAdvisoryLocks() || notifies || session.changes || largeObjects.hasEffect();
  }

  public boolean usesAdvisoryLocks() {
    return advisory.takes || advisory.releases;
  }

  public boolean awaitsAdvisoryLocks() {
    return advisory.awaits;
  }

  public boolean takesAdvisoryLocks() {
    return advisory.takes;
  }

  /** Whether it is proved that the statement, and all that it calls, promises no order of rows. */
  public boolean leavesOrderOpen() {
    return result.orderOpen;
  }

  /** Whether it gives one row at most, as long as no key is seen twice. */
  public boolean givesOneRow() {
    return result.oneRow && !code.opaque;
  }

  /** Whether its snapshot alone decides its rows and their order, whenever they are fetched. */
  public boolean hasFixedRows() {
    return result.totallyOrdered
        && accesses.stream().allMatch(access -> access.mode == Mode.READ)
        && generation.values.isEmpty()
        && !(mayWrite() || usesAdvisoryLocks() || seesOwnWrites() || readsSession());
  }

  /** Whether it is a query with an ORDER BY, and not the EXECUTE of one. */
  public boolean sortsItself() {
    return !isExecute() && !OrderBy.items(command).isEmpty();
  }

  public boolean isExecute() {
    return executes;
  }

  /** Those in its own text. */
  public List<SettingChange> settingChanges() {
    return session.settingChanges;
  }

  /** The statement itself, if it is one. */
  public Optional<SetCommand> setCommand() {
    return !session.settingChanges.isEmpty()
            && session.settingChanges.getFirst() instanceof SetCommand set
        ? Optional.of(set)
        : Optional.empty();
  }

  public boolean setsConstraints() {
    return SetCommand.isOfConstraints(command);
  }

  public Stream<SetConfigCall> setConfigCalls() {
    return session.settingChanges.stream()
        .filter(SetConfigCall.class::isInstance)
        .map(SetConfigCall.class::cast);
  }

  /** Whether it, or code that it reaches, has a command on roles, databases or the server. */
  public boolean commandsServer() {
    return code.commandsServer;
  }

  /** Whether it, or code that it reaches, may send a notification. */
  public boolean notifies() {
    return notifies;
  }

  public boolean changesSession() {
    return session.changes;
  }

  public boolean readsSettings() {
    return session.readsSettings || code.opaque;
  }

  /** Whether it asks for anything that its session's earlier transactions left. */
  public boolean readsSession() {
    return readsSettings() || session.readsUser || !generation.asksBeforeDrawing.isEmpty();
  }
}
