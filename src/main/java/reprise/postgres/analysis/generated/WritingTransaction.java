package reprise.postgres.analysis.generated;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Verb;

/** A transaction, and the generated values that its surviving rows show. */
public final class WritingTransaction {
  private static final int MAX_WRITTEN = 256;

  final SurvivingRows survivors;
  final boolean committed;
  private final long xid;

  /** What its statements have changed so far. Past the limit, that may be anything. */
  private final List<Touch> written = new ArrayList<>(0);

  private final List<Effects> statements;
  private final Set<Effects.Generated> given = new HashSet<>(0);

  /** Columns whose values for the whole transaction went to an earlier statement. */
  private final Set<Effects.Generated> givenWhole = new HashSet<>(0);

  private @Nullable LargeObjects largeObjects;
  private @Nullable Foreseen foreseen;
  private boolean lookedUp;
  private RowIndex.@Nullable Commit commit;

  /** Its session's, once it has {@link #attribute}d its changes. */
  public @Nullable SearchPath searchPath;

  public @Nullable ReturnedRows returnedRows;

  /** No later than when it began. Lines of objects that came into use since are not its to read. */
  public long began;

  /** Its changes, if it passed no gateway. */
  private @Nullable List<RowChange> applied;

  private boolean runsOpaqueCode;
  private @Nullable Set<Effects> undone;
  private @Nullable Boolean deletesNothing;

  /** Whether a statement's writes may have been rolled back to a savepoint. */
  private final boolean rollsBack;

  /** Whether each of its row changes is known to be that of one statement. */
  private boolean attributed;

  /** By table, the columns that it may store in rows that no row change shows. */
  private @Nullable Map<Table, Long> storedUnseen;

  public WritingTransaction(
      SurvivingRows survivors, long xid, boolean committed, List<Effects> statements) {
    this.survivors = survivors;
    this.xid = xid;
    this.committed = committed;
    this.statements = statements;
    rollsBack =
        statements.size() > 1 && statements.stream().anyMatch(it -> it.verb == Verb.ROLLBACK_TO);
  }

  /** One that bypassed the gateways. */
  public static WritingTransaction of(SurvivingRows none, List<RowChange> changes) {
    var writer = new WritingTransaction(none, 0, true, List.of());
    writer.applied = changes;
    return writer;
  }

  /**
   * Takes the records of its statements. Cursors and deferred triggers write later than the
   * statements whose effects they are.
   */
  public void attribute(List<Exchange> records, SearchPath path, ReturnedRows seen) {
    began = records.getFirst().start;
    searchPath = path;
    returnedRows = seen;
    if (xid == 0) {
      return;
    }
    int count = 0;
    for (int i = 0; i < records.size(); i++) {
      Exchange call = records.get(i);
      List<RowChange> own = changes(call).orElse(List.of());
      if (call.type == Exchange.Type.STATEMENT && mayHaveMade(statements.get(i), own)) {
        count += own.size();
      }
    }
    attributed = commit != null && count == commit.changes().size();
  }

  /** Every change that one of its statements made, or null if some may not have lasted. */
  public @Nullable List<RowChange> allChanges(Exchange call, Effects effects) {
    if (applied != null
        || call.outcome.failed()
        || !effects.changesRows()
        || effects.maySubcommit()
        || effects.code.runsAtCommit) {
      return applied;
    }
    long counted = effects.countsItsWrites() ? call.outcome.rowCount() : -1;
    List<RowChange> own =
        attributed ? changes(call).orElseThrow() : leftNoChange(call) ? List.of() : null;
    if (counted == 0 && (own == null || own.isEmpty())) {
      return List.of();
    }
    return own == null || own.size() < counted || (own.isEmpty() && rollsBack) ? null : own;
  }

  /** Whether it had no ID yet behind a statement, or has committed no row change at all. */
  private boolean leftNoChange(Exchange call) {
    RowIndex index = survivors.rowChanges;
    return index != null
        && call.after != null
        && !call.is(Exchange.Flag.COMMITS_INSIDE)
        && (call.xid == 0 || (committed && !index.has(xid)));
  }

  /**
   * The changes that one of its statements had made when it ended, or null if that is not known.
   */
  @Nullable List<RowChange> lasting(Exchange call) {
    List<RowChange> own = changes(call).orElse(null);
    return own == null
            || call.outcome.failed()
            || call.is(Exchange.Flag.SUSPENDED)
            || (own.isEmpty() && rollsBack)
            || (survivors.rowChanges != null && survivors.rowChanges.has(xid) && !attributed)
        ? null
        : own;
  }

  /** Whether all that one of its statements wrote was committed. */
  public boolean keepsAllOf(Exchange call, Effects effects) {
    return committed && !rollsBack && !call.outcome.failed() && !effects.maySubcommit();
  }

  public boolean mayKeepAnyOf(Exchange call, Effects effects) {
    return (committed && !call.outcome.failed()) || effects.verb.commitsUnseen();
  }

  public boolean mayStoreUnseen(Table table, long columns) {
    if (storedUnseen == null) {
      storedUnseen = new HashMap<>(0);
      for (Effects effects : statements) {
        runsOpaqueCode |= effects.isObscure();
        for (Effects.Access access : effects.accesses) {
          if (access.changes() != 0
              && (!attributed || rollsBack || effects.handlers.maySubcommit)
              && access.mode() != Effects.Mode.DELETE) {
            storedUnseen.merge(access.table(), access.changes(), (a, b) -> a | b);
          }
        }
      }
    }
    return !(committed && xid == 0)
        && (runsOpaqueCode || (storedUnseen.getOrDefault(table, 0L) & columns) != 0);
  }

  /** The tables that a statement's row changes show, and that no statement's text can write. */
  public List<Table> unforeseenTables(Schema schema, Effects effects, Exchange call) {
    if (xid == 0 || !effects.verb.isProbed() || call.outcome.failed()) {
      return List.of();
    }
    List<RowChange> changes = changes(call).orElse(List.of());
    if (changes.isEmpty()) {
      return List.of();
    }
    if (foreseen == null) {
      foreseen = new Foreseen(schema, statements);
    }
    return foreseen.others(changes);
  }

  private static boolean mayHaveMade(Effects effects, List<RowChange> changes) {
    if (changes.isEmpty() || effects.command.is(0, "execute")) {
      return true;
    }
    for (RowChange change : changes) {
      boolean found = false;
      for (Effects.Access access : effects.accesses) {
        TracedTable traced = access.table().traced;
        found |= access.changes() != 0 && (traced == null || traced.names.contains(change.table()));
      }
      if (!found) {
        return false;
      }
    }
    return true;
  }

  /** Whether it may have written rows under other IDs than its own. */
  public boolean nests() {
    return statements.stream().anyMatch(Effects::maySubcommit);
  }

  /** The lasting row changes that one of its statements made, if they are known. */
  public Optional<List<RowChange>> changes(Exchange call) {
    RowIndex index = survivors.rowChanges;
    if (!committed || index == null) {
      return Optional.empty();
    }
    if (!index.has(xid)) {
      return Optional.of(List.of());
    }
    if (!lookedUp) {
      lookedUp = true;
      commit = index.find(xid).orElse(null);
    }
    return Optional.ofNullable(commit).map(it -> it.between(call.loggedFrom, call.loggedTo));
  }

  /** Whether the row changes would show any row that a statement wrote, and show none. */
  boolean wroteNoRow(Exchange call, Effects effects) {
    RowIndex index = survivors.rowChanges;
    return index != null
        && statements.stream().noneMatch(it -> it.verb == Verb.ROLLBACK_TO)
        && effects.accesses.stream()
            .allMatch(it -> it.changes() == 0 || it.table().isDecoded(index.keys))
        && changes(call).filter(List::isEmpty).isPresent();
  }

  /** All that a statement made for a column, if its row changes show each. Otherwise none. */
  List<String> inserted(Table table, Effects.Generated value, Effects effects, Exchange call) {
    boolean droppedNone =
        !effects.writing.mayDropRows.contains(table)
            || (effects.writing.listedRows > 0
                && effects.writing.listedRows == call.outcome.rowCount()
                && effects.accesses.stream().anyMatch(it -> it.own() && it.table() == table));
    if (!droppedNone
        || effects.isObscure()
        || effects.generation.given.contains(value)
        || effects.maySubcommit()
        || effects.count(table, Effects.Mode.INSERT) != 1) {
      return List.of();
    }
    var values = new ArrayList<String>();
    List<String> names = table.qualifiedNames();
    for (RowChange change : changes(call).orElse(List.of())) {
      if (names.contains(change.table())) {
        String cell = change.after().get(value.column());
        if (change.kind() != RowChange.Kind.INSERT || cell == null || cell.isEmpty()) {
          return List.of();
        }
        values.add(cell);
      }
    }
    return values;
  }

  /** A column's values in those of a statement's new rows that its row changes show. */
  Stream<String> insertedCells(Table table, String column, Exchange call) {
    List<String> names = table.qualifiedNames();
    return changes(call).orElse(List.of()).stream()
        .filter(it -> it.kind() == RowChange.Kind.INSERT && names.contains(it.table()))
        .flatMap(it -> Stream.ofNullable(it.after().get(column)));
  }

  /** The values of one statement's draw, or none. A row that it updated has its ID too. */
  List<String> drawn(Table table, Effects.Generated value, Exchange.Draw draw) {
    boolean updates =
        statements.stream()
            .anyMatch(it -> it.isObscure() || it.count(table, Effects.Mode.UPDATE) > 0);
    return committed && !updates ? survivors.drawn(table, value.column(), xid, draw) : List.of();
  }

  /**
   * See {@link SurvivingRows#byKey}. A row that it rolled back may have given its key to another.
   */
  List<String> byKey(Table table, String column, List<Touch> rows, boolean drawn, Effects insert) {
    boolean keysRecur = !drawn || (survivors.mayDrawKeysAgain(table) && !stillHas(table, rows));
    return keysRecur && rollsBack && undone().contains(insert)
        ? List.of()
        : survivors.byKey(table, column, rows, keysRecur);
  }

  /** Whether the last rows with these keys are those that it inserted first. */
  private boolean stillHas(Table table, List<Touch> rows) {
    if (deletesNothing == null) {
      deletesNothing =
          statements.stream()
              .allMatch(
                  it ->
                      !it.isObscure()
                          && it.accesses.stream()
                              .noneMatch(one -> one.mode() == Effects.Mode.DELETE));
    }
    return deletesNothing && !rollsBack && survivors.areFrom(table, rows, xid);
  }

  /** Those of its statements that it has ever rolled back to a savepoint. */
  private Set<Effects> undone() {
    if (undone == null) {
      undone = Collections.newSetFromMap(new IdentityHashMap<>());
      var standing = new ArrayList<Effects>();
      for (Effects statement : statements) {
        if (statement.verb == Verb.ROLLBACK_TO || statement.verb == Verb.RELEASE) {
          int savepoint = standing.size() - 1;
          while (savepoint >= 0 && !isSavepointOf(standing.get(savepoint), statement)) {
            savepoint--;
          }
          List<Effects> since = standing.subList(savepoint + 1, standing.size());
          if (statement.verb == Verb.ROLLBACK_TO) {
            undone.addAll(since);
            since.clear();
          } else {
            standing
                .subList(Math.max(0, savepoint), standing.size())
                .removeIf(it -> it.verb == Verb.SAVEPOINT);
          }
        } else {
          standing.add(statement);
        }
      }
    }
    return undone;
  }

  private static boolean isSavepointOf(Effects earlier, Effects statement) {
    return earlier.verb == Verb.SAVEPOINT
        && earlier.command.lastName().equals(statement.command.lastName());
  }

  /** All that it made for a column, for its first statement that needs any. Otherwise none. */
  List<String> all(Table table, Effects.Generated value) {
    if (!committed
        || given.contains(value)
        || nests()
        || !statements.stream().allMatch(it -> storesEach(it, table, value))) {
      return List.of();
    }
    List<String> values =
        survivors.byTransaction(table, value.column(), xid, it -> !isEverGiven(table, it));
    if (!values.isEmpty()) {
      givenWhole.add(value);
    }
    return values;
  }

  private boolean isEverGiven(Table table, String column) {
    return statements.stream()
        .flatMap(it -> it.generation.given.stream())
        .anyMatch(it -> it.table() == table && it.column().equals(column));
  }

  /** When it committed, by the server's clock, once {@link #changes} has given any. */
  long commitMicros() {
    return commit == null ? 0 : commit.micros();
  }

  public void noteWritten(List<Cells> changes) {
    changes.stream().limit(MAX_WRITTEN - written.size()).forEach(it -> written.add(it.rows()));
  }

  public boolean mayHaveWritten(List<Touch> reads) {
    return written.size() == MAX_WRITTEN
        || written.stream().anyMatch(write -> reads.stream().anyMatch(write::conflictsWith));
  }

  public LargeObjects largeObjects() {
    if (largeObjects == null) {
      largeObjects = new LargeObjects();
    }
    return largeObjects;
  }

  void noteGiven(Effects.Generated value) {
    given.add(value);
  }

  boolean hasGivenAll(Effects.Generated value) {
    return givenWhole.contains(value);
  }

  /** Whether each value that a statement takes ends up in a row, and each of its rows has one. */
  private static boolean storesEach(Effects effects, Table table, Effects.Generated value) {
    return ownsEach(effects, value)
        && !effects.command.is(0, "reset", "all")
        && adopted(table, effects).isEmpty()
        && !effects.generation.interleaved.contains(table)
        && (effects.count(table, Effects.Mode.INSERT) == 0
            || (!effects.writing.mayDropRows.contains(table)
                && !effects.generation.given.contains(value)));
  }

  /**
   * The partitions that a statement inserts into by their own names, and that the capture may have
   * made as copies. The defaults of those ask for values under their own names.
   */
  static List<String> adopted(Table table, Effects effects) {
    return table.definitions.size() == table.parts.size()
        ? List.of()
        : table.parts.stream()
            .filter(
                it -> !it.ancestors().isEmpty() && effects.generation.targets.contains(it.name()))
            .map(Catalog.Relation::qualified)
            .toList();
  }

  /** Whether no other column or code of a statement can take such a value. */
  private static boolean ownsEach(Effects effects, Effects.Generated value) {
    boolean sharesSequence =
        !value.sequence().isEmpty()
            && effects.generation.values.stream()
                .anyMatch(it -> it.sequence().equals(value.sequence()) && !it.equals(value));
    return !effects.isObscure() && !sharesSequence;
  }
}
