package reprise.postgres.analysis.footprint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.AdvisoryKeys;
import reprise.postgres.analysis.effects.Batch;
import reprise.postgres.analysis.effects.CallSites;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultParts;
import reprise.postgres.analysis.generated.ExecutionValues;
import reprise.postgres.analysis.generated.InsertedValues;
import reprise.postgres.analysis.generated.LargeObjects;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.keys.RelativeTimes;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.raw.CopyData;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.CopiedTimes;
import reprise.postgres.sql.text.Sums;
import reprise.postgres.sql.text.TimeWordParts;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** What one execution of a statement touched: its {@link Effects}, given its arguments. */
public final class Footprint {

  static final Touch EVERYTHING = Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE);
  private static final Touch STATISTICS = Touch.row(Touch.Mode.WRITE, "#statistics", 0);
  private static final int MAX_WORDS = 64;
  private static final String CONFLICT = "40001";
  private static final String NOT_ALLOWED = "42501";
  private static final String NOT_IN_STATE = "55000";
  private static final Set<String> CUTS = Tokens.words("limit offset fetch");
  private static final Set<String> QUERY_STARTS = Tokens.words("select with table values (");
  private static final Pattern BAD_ROW = Pattern.compile("(22|23|P0).*");
  private static final Pattern SERVER_SETTING =
      Pattern.compile(
          "(?i)'?(server_version.*|transaction_.*|\\w+_timeout|port|data_directory|config_file"
              + "|unix_socket_directories|synchronous_commit|client_connection_check_interval)'?");

  /** All that it depends on, the locks that it needs included. */
  public final List<Touch> reads = new ArrayList<>(2);

  /** The part of that which it may have to wait for. */
  public final List<Touch> needs = new ArrayList<>(2);

  /** The stamp of whatever ends its transaction, or frees its locks. */
  public final List<Touch> releases = new ArrayList<>(2);

  /** Those of them on tables in which it looks for rows to lock, and may find others. */
  public final List<Touch> searched = new ArrayList<>(0);

  /** What its transaction's commit may read and wait for on its behalf. */
  public final List<Touch> deferred = new ArrayList<>(0);

  /** The values that matter to it. */
  public final List<Cells> uses = new ArrayList<>(2);

  /** The values that it read with no lock. */
  public final List<Cells> exposed = new ArrayList<>(2);

  /** Those of them whose change its result need not show. */
  public final List<Cells> exposedUnseen = new ArrayList<>(0);

  /** The rows for which it writes, draws or raises twice, if a commit changes them meanwhile. */
  public final List<Cells> recomputed = new ArrayList<>(0);

  public final List<Cells> changes = new ArrayList<>(2);
  public final Set<Doubt> doubts = EnumSet.noneOf(Doubt.class);
  public final Effects effects;
  public final ExecutionValues values;

  public final ActualFootprint actual;
  public final Exchange call;
  public final boolean argumentsInDoubt;

  /** When its transaction began. */
  final long began;

  /** Whether it has a doubt that its text alone does not give. */
  private final boolean executionInDoubt;

  /** The words such as {@code now}, and the {@link TimeWordParts}, that it may store as text. */
  public final Set<String> storedTimeWords;

  /** Null unless it has an {@link OwnDeviation}. */
  public final @Nullable List<Touch> ownDeviation;

  private boolean allKeysHit;

  public Footprint(Schema schema, Effects effects, Exchange call, WritingTransaction writer) {
    this.effects = effects;
    this.call = call;
    began = writer.began;
    values = new ExecutionValues(schema, effects, call, writer);
    noteArguments();
    if (!LargeObjects.giveNewOids(effects, call, writer, values)) {
      doubts.add(Doubt.VOLATILE);
    }
    argumentsInDoubt = !doubts.isEmpty();
    var locks = new Locks(this, reads, needs, releases, deferred);
    actual = new ActualFootprint(this, writer);
    boolean rewrites = false;
    for (Effects.Access access : effects.accesses) {
      if (!access.isRecheck() || rewrites) {
        List<Touch> rows = rows(access);
        add(access, rows);
        lock(access, rows, locks);
        rewrites |=
            access.own()
                && access.mode() == Effects.Mode.UPDATE
                && mayRewrite(access, rows, writer);
      }
    }
    writer.unforeseenTables(schema, effects, call).forEach(this::writeAllOf);
    actual.finish();
    // Of several bad rows, the first decides the error.
    if (call.outcome.failed()
        ? effects.writing.manyRows && mayFailOtherwise()
        : effects.writing.orderMatters && call.outcome.rowCount() > 1) {
      doubts.add(Doubt.ARBITRARY);
    }
    if (effects.writing.hasOrderlessLoop
        && (call.outcome.failed()
            || effects.maySubcommit()
            || !effects.writing.updatedOnce.stream().allMatch(actual.written::changedEachOnce))) {
      doubts.add(Doubt.ARBITRARY);
    }
    for (Batch batch : effects.writing.batches) {
      if (!batch.namesEachRowOnce(call)) {
        doubts.add(Doubt.ARBITRARY);
      }
    }
    List<Integer> types = call.statement.columnTypes();
    if (IntStream.range(0, types.size())
        .anyMatch(
            i ->
                Statement.isBinary(call.statement.resultFormats(), i)
                    && schema.showsTypeIds(types.get(i)))) {
      doubts.add(Doubt.SERVER_STATE);
    }
    noteError();
    if (effects.versions != null
        && effects.versions.mayBeAmong(types)
        && call.outcome.rowCount() > 0
        && call.versionColumns.isEmpty()) {
      doubts.add(Doubt.SERVER_STATE);
    }
    // The check may have held, and a trigger or a rule have done the work instead.
    if (checksVersion()
        && effects.writing.indirect
        && !call.outcome.failed()
        && call.outcome.rowCount() == 0) {
      doubts.add(Doubt.SERVER_STATE);
    }
    if (effects.largeObjects.reads) {
      useLargeObjects(writer.largeObjects().usedBy(effects, call, values));
    }
    if (effects.advisory.takes) {
      effects.advisory.keys.of(actual.search::integers).forEach(this::lock);
    } else if (effects.advisory.releases) {
      List<Touch> freed = effects.advisory.keys.of(actual.search::integers);
      releases.addAll(freed);
      actual.releases.addAll(freed);
    }
    if (effects.code.opaque && !effects.mayWriteAnyRow()) {
      lock(EVERYTHING);
    } else if (effects.code.opaque || effects.code.readsAnything) {
      uses.add(new Cells(EVERYTHING.asRead(), Table.ALL));
      exposed.add(uses.getLast());
      exposedUnseen.add(uses.getLast());
      actual.exposed.add(uses.getLast());
      actual.exposedUnseen.add(uses.getLast());
      if (!effects.code.opaque || onlyQueried()) {
        reads.add(EVERYTHING.asRead());
        actual.reads.add(EVERYTHING.asRead());
      } else {
        lock(EVERYTHING);
        changes.add(new Cells(EVERYTHING, Table.ALL));
        actual.changes.add(changes.getLast());
      }
    }
    if (effects.locking.exclusive) {
      lock(EVERYTHING);
    } else if (effects.locking.analyzes) {
      lock(STATISTICS);
    }
    writer.noteWritten(changes);
    storedTimeWords = changes.isEmpty() || call.outcome.failed() ? Set.of() : timeWords();
    if (effects.code.runsAtCommit) {
      deferred.addAll(reads);
      actual.deferred.addAll(reads);
      // No probe sees what a commit draws.
      if (!effects.generation.values.equals(effects.early().generation.values)) {
        doubts.add(Doubt.GENERATED);
      }
    }
    executionInDoubt = !doubts.isEmpty();
    doubts.addAll(effects.doubts);
    if ((effects.result.sums && effects.result.maySumFloats(call.statement))
        || mixes(effects.result.scales)) {
      doubts.add(Doubt.ARBITRARY);
    }
    ownDeviation = OwnDeviation.of(this, rewrites, this::rows);
  }

  /** That of any execution. It has the values of the {@link StoredCalls}, if they are known. */
  public static Footprint of(
      Schema schema, Effects effects, Exchange call, WritingTransaction writer) {
    CallSites sites = effects.callSites;
    List<ExecutionValues.Given> inserted =
        sites == null ? null : InsertedValues.given(sites.inserted(), call, writer);
    if (sites == null || inserted == null) {
      return new Footprint(schema, effects, call, writer);
    }
    List<ExecutionValues.Given> own =
        InsertedValues.fitTheirRows(inserted, sites.known(), call)
            ? StoredCalls.given(sites, call, writer)
            : null;
    var footprint = new Footprint(schema, own == null ? effects : sites.known(), call, writer);
    footprint.values.given.addAll(own == null ? List.of() : own);
    // Where the doubt stays, these mostly leave a mend nothing to replace.
    footprint.values.given.addAll(inserted);
    return footprint;
  }

  /** What a session frees as it ends, if it took advisory locks. */
  public static Touch advisoryLocks() {
    return AdvisoryKeys.ALL;
  }

  /** Whether it left nothing behind, so that it can be run more than once. */
  public boolean hadNoEffect() {
    if (call.outcome.failed()) {
      return true;
    }
    if (releases.isEmpty()) {
      return effects.verb == Verb.QUERY && changesNothing();
    }
    return call.outcome.rowCount() == 0
        && !effects.writing.indirect
        && !actual.showsChanges()
        && !effects.usesAdvisoryLocks()
        && effects.accesses.stream().anyMatch(Effects.Access::own);
  }

  /**
   * The changes that a value which it makes up may reach. One from a trigger that runs afterwards
   * cannot reach the statement's own rows, and an insert's values are not expected to collide.
   */
  public List<Cells> reachedByValues() {
    boolean late =
        !argumentsInDoubt
            && effects.early().doubts.isEmpty()
            && effects.early().generation.values.stream().allMatch(it -> it.table() != null);
    var reached = new ArrayList<Cells>();
    for (Effects.Access access : effects.accesses) {
      if (access.changes() != 0 && !(late && access.own())) {
        long columns =
            access.changes()
                & (access.mode() == Effects.Mode.INSERT ? ~Table.COLLISIONS : Table.ALL);
        values
            .rows(access.table(), access.rows())
            .forEach(rows -> reached.add(new Cells(written(rows), columns)));
      }
    }
    return effects.code.opaque || effects.largeObjects.writes ? changes : reached;
  }

  public static Touch written(Touch rows) {
    Touch.Mode mode = rows.isRow() ? Touch.Mode.WRITE : Touch.Mode.AMEND;
    return new Touch(mode, rows.table(), rows.low(), rows.high());
  }

  /** Whether a constraint may turn away a value that comes out differently in a replay. */
  public boolean mayBeRejected() {
    return values.sparesMayFail
        || (effects.generation.erratic
            && effects.accesses.stream()
                .anyMatch(it -> (it.changes() & it.table().constrainedMask()) != 0));
  }

  /** Whether another plan or order of rows may decide if it fails, or with which error. */
  public boolean mayMeetBadRow() {
    return effects.badRows.mayDecide(call.statement, call.outcome)
        || values.sparesMayPass
        || ((call.is(Exchange.Flag.SUSPENDED) || wasRaised()) && effects.badRows.mayFail());
  }

  /** How the messages that it raises may differ for the values that were not recorded. */
  public Set<Difference> doubtsAboutMessages() {
    if (effects.handlers.raisesCaughtError) {
      return Difference.OF_MESSAGES;
    }
    if (effects.generation.values.isEmpty()
        || !(call.outcome.failed() || !values.unknown.isEmpty())) {
      return effects.times.readsClock && call.now == 0 ? Difference.OF_MESSAGES : Set.of();
    }
    return effects.generation.values.stream().anyMatch(it -> it.sequence().isEmpty())
        ? Difference.OF_MESSAGES
        : Set.of(Difference.MESSAGE_NUMBERS);
  }

  /** Whether another's write, which committed meanwhile, may have made it compute a row again. */
  public boolean mayRecomputeAfter(Footprint writer) {
    return effects.accesses.stream()
        .anyMatch(it -> recomputes(it) && RecomputedRows.mayFollow(writer, this, it));
  }

  /** Whether computing a row again does more than raise notices. */
  public boolean recomputesEffects() {
    return !effects.recomputed.withEffects.isEmpty();
  }

  /** Whether its session may keep one of its times, as the time zone of the moment gives it. */
  public boolean cachesZonedTime() {
    return (effects.times.callsZonedTime && !effects.code.routines.isEmpty())
        || (effects.times.hasZonedTime && (call.is(Exchange.Flag.PREPARED) || effects.isExecute()));
  }

  private Set<String> timeWords() {
    var found = new ArrayList<>(effects.times.timeWordParts);
    for (byte[] argument : call.arguments) {
      String part = argument == null ? "" : TimeWordParts.of(argument);
      if (!part.isEmpty()) {
        found.add(part);
      }
    }
    if (hasTimeWord()) {
      found.add(TimeWordParts.WHOLE);
    }
    return Set.copyOf(found);
  }

  private boolean hasTimeWord() {
    return effects.times.hasTimeWord
        || (effects.verb == Verb.COPY && CopyData.decode(call.copyData).relativeTime())
        || call.arguments.stream().anyMatch(it -> it != null && CopiedTimes.isIn(it));
  }

  private boolean mixes(Set<Scale> scales) {
    return !scales.isEmpty() && scales.stream().anyMatch(it -> it.isMixed(call));
  }

  /** Whether another of its rows may give another error. */
  private boolean mayFailOtherwise() {
    String state = call.outcome.sqlState();
    return wasRaised()
        || BAD_ROW.matcher(state).matches()
        || (state.equals(CONFLICT)
            && effects.accesses.stream()
                .anyMatch(
                    it ->
                        it.mode() == Effects.Mode.UPDATE
                            && (it.changes() & it.table().constrainedMask()) != 0));
  }

  private boolean wasRaised() {
    return NoticeDigest.isByCode(call.outcome);
  }

  /**
   * The columns of its result to which its own doubts, and the taints that it meets, are confined.
   * None if they may reach further.
   */
  public List<Integer> doubtedColumns(Predicate<List<Cells>> isTainted, Set<Doubt> ignored) {
    ResultParts parts = effects.result.parts;
    if (parts == null
        || effects.verb != Verb.QUERY
        || executionInDoubt
        || call.outcome.failed()
        || call.is(Exchange.Flag.SUSPENDED)
        || effects.result.anyRows
        || effects.code.readsAnything
        || !changesNothing()) {
      return List.of();
    }
    return parts.doubtedColumns(part -> isInDoubt(part, isTainted, ignored));
  }

  /** Those of {@link #doubtedColumns} that are {@link Sums} of values in no doubt. */
  public List<Integer> summedColumns(Predicate<List<Cells>> isTainted) {
    ResultParts parts = effects.result.parts;
    if (parts == null || effects.result.overloadsSums) {
      return List.of();
    }
    List<Integer> columns = parts.aggregatedColumns(part -> isInDoubt(part, isTainted, Set.of()));
    return columns.isEmpty()
        ? columns
        : Sums.among(
            Tokens.of(call.statement.text()), columns, call.statement.columnTypes().size());
  }

  private boolean isInDoubt(
      CodeEffects part, Predicate<List<Cells>> isTainted, Set<Doubt> ignored) {
    return !ignored.containsAll(part.doubts)
        || (part.sums && effects.result.maySumFloats(call.statement))
        || mixes(part.scales)
        || isTainted.test(
            part.accesses.stream()
                .flatMap(
                    read ->
                        values.rows(read.table(), read.rows()).stream()
                            .map(rows -> new Cells(rows, read.uses())))
                .toList());
  }

  /**
   * Whether another user might get another answer. VACUUM and GRANT only warn of a missing right.
   */
  public boolean dependsOnUser() {
    boolean warned =
        (effects.verb == Verb.MAINTENANCE || effects.verb == Verb.SCHEMA)
            && !Warnings.ofRunning(call.warnings).isEmpty();
    return effects.session.readsUser || warned || call.outcome.sqlState().equals(NOT_ALLOWED);
  }

  /** Whether only the number of its rows is defined. A client's row limit acts as a LIMIT does. */
  public boolean takesAnyRows() {
    return effects.result.anyRows
        || (call.is(Exchange.Flag.SUSPENDED)
            && effects.verb == Verb.QUERY
            && !effects.result.totallyOrdered);
  }

  /** Whether a client's row limit may have kept it from some of its effects. */
  public boolean isCutShort() {
    return call.is(Exchange.Flag.SUSPENDED)
        && !effects.result.leavesNoChoice
        && (effects.verb == Verb.QUERY ? !changesNothing() : changes.isEmpty());
  }

  /** Whether it asks if its one row still has a given version. */
  public boolean checksVersion() {
    return effects.versions != null && effects.versions.areChecked() && effects.result.oneRow;
  }

  /** Whether a sequence or a default makes up values for it. */
  public boolean makesValues() {
    return !effects.generation.values.isEmpty();
  }

  /** Whether it did no more than read and lock rows. */
  public boolean changesNothing() {
    return changes.isEmpty()
        && (!effects.code.opaque || onlyQueried())
        && !effects.session.changes
        && !effects.largeObjects.hasEffect()
        && !effects.usesAdvisoryLocks()
        && effects.generation.values.isEmpty();
  }

  /** Whether it is a query whose only effect is on advisory locks, which no row depends on. */
  public boolean onlyUsesAdvisoryLocks() {
    return effects.verb == Verb.QUERY
        && effects.usesAdvisoryLocks()
        && releases.stream().allMatch(it -> it.table().equals(AdvisoryKeys.ALL.table()))
        && !effects.mayWrite()
        && effects.generation.values.isEmpty();
  }

  /** Those on which it may have notified. */
  public Set<String> channels() {
    return effects.channels.of(call);
  }

  /** Whether it may have freed a lock, or waited for one that it did not keep. */
  public boolean isLoose() {
    return effects.advisory.releases
        || (!needs.isEmpty()
            && (effects.locking.mayWaitWithoutKeeping
                || hadNoEffect()
                || (effects.writing.skipsConflicts && !allKeysHit)));
  }

  /** Whether the snapshot that it ran under is known exactly, even under READ COMMITTED. */
  public boolean isPinned() {
    return call.is(Exchange.Flag.PINNED) && !effects.seesOwnWrites();
  }

  /**
   * Whether it is a query that reads only under the snapshot that the server takes as it binds it.
   * Commands such as EXECUTE and COPY take theirs later.
   */
  public boolean isDecidedAtBind() {
    return effects.verb == Verb.QUERY
        && QUERY_STARTS.stream().anyMatch(word -> effects.command.is(0, word))
        && !effects.isExecute()
        && needs.isEmpty()
        && releases.isEmpty()
        && changesNothing()
        && !effects.seesOwnWrites()
        && !effects.generation.peeksAtSequences;
  }

  /** Its dynamic SQL looks like queries, and a transaction with no ID has written nothing. */
  private boolean onlyQueried() {
    return effects.code.opaqueByQueries && call.xid == 0 && !call.outcome.failed();
  }

  /**
   * A restore may have to leave a publication out. A policy may have turned away a value from a
   * sequence, for which a replay has only a spare one.
   */
  private void noteError() {
    String state = call.outcome.sqlState();
    if (state.equals(NOT_IN_STATE) && effects.changesRows()) {
      doubts.add(Doubt.SERVER_STATE);
    } else if (state.equals(NOT_ALLOWED) && !values.drewKnown.isEmpty()) {
      doubts.add(Doubt.GENERATED);
    }
  }

  private void noteArguments() {
    if (effects.times.copiesTimes && CopyData.decode(call.copyData).relativeTime()) {
      doubts.add(Doubt.VOLATILE);
    }
    if (effects.session.joinsSettingName && !anyArgument(it -> it.contains("."))) {
      doubts.add(Doubt.SERVER_STATE);
    }
    // Given no value, set_config resets a setting and gives its default.
    if (effects.session.changes
        && call.arguments.stream().anyMatch(Objects::isNull)
        && (anyArgument(Footprint::isServerSetting)
            || effects.command.text().contains("_timeout"))) {
      doubts.add(Doubt.SERVER_STATE);
    }
    if ((effects.session.listsSchemas && effects.changesRows())
        || (effects.session.mayNameTemporarySchema
            && new String(call.outcome.sample(), ISO_8859_1).contains("pg_temp_"))) {
      doubts.add(Doubt.SERVER_STATE);
    }
    if (effects.times.readsTextAsTime
        && (effects.times.hasTimeField
            || (effects.verb == Verb.COPY && CopyData.decode(call.copyData).relativeTime())
            || anyArgument(RelativeTimes::isInDocument))) {
      doubts.add(Doubt.VOLATILE);
    }
    if (call.is(Exchange.Flag.BLANKED) || effects.reachesOutside(call.arguments)) {
      doubts.add(Doubt.UNREPLAYED);
    }
    for (int i = 0; i < call.arguments.size(); i++) {
      byte[] argument = call.arguments.get(i);
      boolean isTime = !effects.times.parameters.isEmpty() && effects.times.parameters.contains(i);
      if (argument == null || !mayBeWord(argument, isTime)) {
        continue;
      }
      String text = new String(argument, ISO_8859_1);
      if (isTime ? RelativeTimes.isInTime(text) : RelativeTimes.isAlone(text)) {
        doubts.add(Doubt.VOLATILE);
      } else if (effects.session.readsSettings && isServerSetting(text)) {
        doubts.add(Doubt.SERVER_STATE);
      }
    }
  }

  private boolean anyArgument(Predicate<String> test) {
    return call.arguments.stream()
        .anyMatch(it -> it != null && test.test(new String(it, ISO_8859_1)));
  }

  private static boolean isServerSetting(String name) {
    return SERVER_SETTING.matcher(name).matches();
  }

  /** A quick test that most arguments fail. Each word that is looked for has one of the letters. */
  private static boolean mayBeWord(byte[] argument, boolean anyLength) {
    for (int i = 0; i < argument.length && (anyLength || argument.length < MAX_WORDS); i++) {
      if ((argument[i] | ' ') == 'o' || (argument[i] | ' ') == 'y') {
        return true;
      }
    }
    return false;
  }

  /** Whether an update may come to rows that its own transaction has written. */
  private boolean mayRewrite(Effects.Access update, List<Touch> rows, WritingTransaction writer) {
    return writer.mayHaveWritten(rows)
        || effects.accesses.stream()
                .filter(it -> it.table() == update.table() && it.changes() != 0)
                .count()
            > 1;
  }

  /** Whether it names rows by their keys, and its row count shows that it found them all. */
  boolean hitAllKeys(Effects.Access access) {
    return access.own()
        && !call.outcome.failed()
        && access.rows() instanceof RowReach.Keys(var named)
        && named.size() == call.outcome.rowCount();
  }

  /** If so, that row meets its conditions from its lock on, and no other can. */
  private boolean tookItsOnlyRow(Effects.Access access) {
    return access.own()
        && access.mode() != Effects.Mode.INSERT
        && effects.result.oneRow
        && call.outcome.rowCount() == 1
        && !call.outcome.failed()
        && !effects.command.hasAny(CUTS);
  }

  private boolean recomputes(Effects.Access access) {
    return effects.recomputed.mayShowIn(access, call, effects.generation.values.size());
  }

  private void add(Effects.Access access, List<Touch> rows) {
    Table table = access.table();
    Effects.Mode mode = access.mode();
    boolean keysHit = hitAllKeys(access);
    allKeysHit |= keysHit;
    boolean meetsKeys =
        mode == Effects.Mode.SHARE || call.outcome.failed() || effects.writing.skipsConflicts;
    long keys = meetsKeys ? table.keyMask() | table.uniqueMask() : 0;
    boolean isExposed =
        access.exposed() != 0 && (!keysHit || sortsBeforeLocking()) && !tookItsOnlyRow(access);
    boolean recomputes = recomputes(access);
    boolean isUnseen = isExposed && !showsItsRows(access);
    actual.add(access, rows, isExposed, isUnseen);
    for (Touch read : rows) {
      // An insert that succeeds shows only its own rows, and depends on others by their keys alone.
      boolean fresh =
          mode == Effects.Mode.INSERT && !meetsKeys && !effects.locking.mayWaitWithoutKeeping;
      uses.add(new Cells(read, fresh ? Table.COLLISIONS : access.uses() | keys));
      if (values.hasUnknown(read, access.uses() | keys)) {
        doubts.add(Doubt.GENERATED);
      }
      if (isExposed) {
        exposed.add(new Cells(read, access.exposed()));
        if (isUnseen) {
          exposedUnseen.add(exposed.getLast());
        }
      }
      if (recomputes) {
        recomputed.add(new Cells(read, Table.ALL));
      }
      if (access.changes() != 0) {
        changes.add(new Cells(written(read), access.changes()));
      }
    }
  }

  /**
   * Whether the same result proves that it took the same rows. Production took those that matched
   * both in its snapshot and once they were locked. A replay at its end takes all that match then,
   * so as many rows are the same rows. Under a LIMIT, only their keys tell.
   */
  private boolean showsItsRows(Effects.Access access) {
    Tokens sql = effects.command;
    return access.own()
        && !effects.writing.indirect
        && switch (access.mode()) {
          case UPDATE, DELETE -> true;
          case LOCK -> !sql.hasAny(CUTS) || values.showsKeyOf(access.table());
          case READ, SHARE, INSERT -> false;
        };
  }

  /** Whether, if its result shows its rows, their number alone does. */
  public boolean countShowsItsRows() {
    return !(effects.command.hasAny(CUTS) || sortsBeforeLocking())
        || effects.accesses.stream().noneMatch(it -> it.own() && it.mode() == Effects.Mode.LOCK);
  }

  /** Rows that change while a query waits for their locks keep their old places in its order. */
  private boolean sortsBeforeLocking() {
    return call.outcome.rowCount() > 1 && effects.command.has("order", "by");
  }

  public void need(Touch read) {
    reads.add(read);
    needs.add(read);
    actual.locks.need(read);
  }

  private List<Touch> rows(Effects.Access access) {
    if (access.table().isPrivate()) {
      // A range of its session's own, since a point stands for one row.
      long own = Hashes.of(call.session, 0);
      return List.of(new Touch(Touch.Mode.READ, access.table().name, own & ~1, own | 1));
    }
    List<Touch> rows = values.rows(access.table(), access.rows());
    Selection selection =
        Touch.areRows(rows) || access.movesRows() ? null : effects.selections.get(access);
    return selection == null ? rows : actual.search.byArguments(access.table(), selection, rows);
  }

  private void useLargeObjects(Touch objects) {
    var cells = new Cells(objects, Table.ALL);
    if (effects.largeObjects.writes) {
      lock(written(objects));
      changes.add(new Cells(written(objects), Table.ALL));
      actual.changes.add(changes.getLast());
    } else {
      reads.add(objects);
      actual.reads.add(objects);
    }
    if (effects.largeObjects.showsContents) {
      List.of(exposed, exposedUnseen, actual.exposed, actual.exposedUnseen)
          .forEach(it -> it.add(cells));
    }
    uses.add(cells);
  }

  /** For a table that it changed through code which the analysis does not follow. */
  private void writeAllOf(Table table) {
    changes.add(new Cells(Touch.wholeTable(Touch.Mode.AMEND, table.name), Table.ALL));
    for (Touch line : Deviations.allOf(table)) {
      lock(line);
      actual.changes.add(new Cells(line, Table.ALL));
    }
  }

  private void lock(Touch write) {
    need(write.asRead());
    releases.add(write);
    actual.releases.add(write);
  }

  private void lock(Effects.Access access, List<Touch> rows, Locks locks) {
    int first = releases.size();
    int firstSearched = searched.size();
    rows.forEach(read -> locks.add(access, read));
    if (access.mode() != Effects.Mode.INSERT && access.mode() != Effects.Mode.SHARE) {
      for (Touch lock : releases.subList(first, releases.size())) {
        if (!lock.isRow()) {
          searched.add(lock);
        }
      }
    }
    if ((access.changes() & access.table().contestedMask()) != 0) {
      locks.takeUniqueValues(access);
    }
    SameNamedTables.placeInAny(access.table(), releases, first);
    SameNamedTables.placeInAny(access.table(), searched, firstSearched);
  }
}
