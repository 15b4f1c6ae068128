package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.actual.RowsWritten;
import reprise.postgres.analysis.actual.Search;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.keys.Spans;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Reach;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.changes.logical.RowChange;

/**
 * What an execution touched in production, from its arguments, result and row changes. Its {@link
 * Footprint} has the same lists for all that it may touch, if it meets other rows than it did.
 *
 * <p>Only these have value objects, so compare their reads only with writes from here.
 */
public final class ActualFootprint {
  private static final int MAX_SCANNED = 16;

  public final List<Touch> reads = new ArrayList<>(2);

  /** The locks that it took. A row that it waited for and then passed over is only exposed. */
  public final List<Touch> needs = new ArrayList<>(0);

  /** Where it looked for rows to lock, as far as that is exposed. */
  public final List<Touch> sought = new ArrayList<>(0);

  public final List<Touch> releases = new ArrayList<>(0);
  public final List<Touch> deferred = new ArrayList<>(0);
  public final List<Cells> exposed = new ArrayList<>(1);
  public final List<Cells> exposedUnseen = new ArrayList<>(0);
  public final List<Cells> changes = new ArrayList<>(0);

  /** The tables that it reads by value, where its text confines it to a range of keys. */
  public final List<Cells> beyondKeys = new ArrayList<>(0);

  /**
   * A table with a line of queues, in which it may lock or write rows.
   *
   * @param changedRows reads of those whose old and new values it amends on that line
   */
  public record Queued(String table, String line, List<Touch> changedRows) {}

  public final List<Queued> queued = new ArrayList<>(0);

  public final Locks locks;
  final RowsWritten written;
  public final Search search;
  final Footprint footprint;
  private final Effects effects;
  private final WritingTransaction writer;
  private final List<String> searchPath;
  private final List<ActualWrites> writes = new ArrayList<>(0);

  public ActualFootprint(Footprint footprint, WritingTransaction writer) {
    this(
        footprint,
        writer,
        writer.searchPath == null
            ? List.of()
            : writer.searchPath.follow(footprint.effects, footprint.call),
        false);
  }

  /** An empty one that will go by neither its result nor its own row changes. */
  ActualFootprint forAnyRun() {
    return new ActualFootprint(footprint, writer, searchPath, true);
  }

  private ActualFootprint(
      Footprint footprint, WritingTransaction writer, List<String> searchPath, boolean mayDeviate) {
    this.footprint = footprint;
    this.writer = writer;
    this.searchPath = searchPath;
    effects = footprint.effects;
    locks = new Locks(footprint, reads, needs, releases, deferred);
    written = new RowsWritten(effects, footprint.call, writer, mayDeviate);
    search = new Search(footprint.call, written);
  }

  /**
   * {@code bound} are the rows that its text allows. The flags say which lists its reads are in.
   */
  public void add(Access access, List<Touch> bound, boolean isExposed, boolean isUnseen) {
    if (access.table().namesakes == null) {
      follow(access, bound, isExposed, isUnseen);
    } else {
      inSchema(
          schemaOf(access, access.table().namesakes),
          () -> follow(access, bound, isExposed, isUnseen));
    }
  }

  /** Adds touches of one of some {@link SameNamedTables}, or with null of any. */
  void inSchema(@Nullable String schema, Runnable add) {
    List<List<Touch>> touches = List.of(reads, needs, sought, releases, deferred);
    List<List<Cells>> cells = List.of(exposed, exposedUnseen, changes);
    int[] touchesBefore = touches.stream().mapToInt(List::size).toArray();
    int[] cellsBefore = cells.stream().mapToInt(List::size).toArray();
    add.run();
    for (int i = 0; i < touches.size(); i++) {
      SameNamedTables.place(touches.get(i), touchesBefore[i], schema);
    }
    for (int i = 0; i < cells.size(); i++) {
      SameNamedTables.placeCells(cells.get(i), cellsBefore[i], schema);
    }
  }

  private @Nullable String schemaOf(Access access, SameNamedTables tables) {
    String named = effects.schemas.get(access);
    String schema =
        named == null ? null : tables.among(named.isEmpty() ? searchPath : List.of(named));
    return schema == null
            && access.own()
            && access.changes() != 0
            && footprint.call.outcome.rowCount() > 0
        ? written.onlySchema(access.table(), tables)
        : schema;
  }

  private void follow(Access access, List<Touch> bound, boolean isExposed, boolean isUnseen) {
    Selection selection = footprint.call.outcome.failed() ? null : effects.selections.get(access);
    boolean named = Touch.areRows(bound);
    TracedTable.ValueLine queues =
        access.mode() == Mode.READ ? null : access.table().lineOfQueues();
    if (queues != null) {
      queued.add(new Queued(access.table().name, queues.name(), changedRows(access)));
    }
    List<Touch> rows =
        selection == null || named ? bound : search.byKey(access.table(), selection, bound);
    ActualWrites own = access.changes() == 0 ? null : writesTo(access.table());
    List<Touch> searched = rows;
    if (own != null && !named && own.takesTrueRows()) {
      if (access.mode() != Mode.INSERT
          && (selection == null || selection.reach() != Reach.WRITTEN)) {
        searched = search(access, selection, rows);
      }
    } else if (access.movesRows()) {
      searched = bound;
      take(access, bound);
    } else if (selection == null || Touch.areRows(rows)) {
      take(access, rows);
    } else if (access.mode() == Mode.READ) {
      searched = search(access, selection, rows);
    } else if (selection.reach() == Reach.NONE && written.areKnown()) {
      int first = reads.size();
      search(access, selection, rows);
      deferred.addAll(
          effects.writing.defersChecks ? reads.subList(first, reads.size()) : List.of());
    } else {
      List<Touch> shown = shown(access, selection);
      searched =
          shown != null ? search(access, selection, rows) : candidates(access, selection, rows);
      take(access, shown != null ? shown : searched);
    }
    if (own != null) {
      own.takeUniqueValues(access);
    }
    // An insert that passed over no row saw none.
    if (isExposed && !(access.mode() == Mode.INSERT && own != null && own.passedNone())) {
      for (Touch read : searched) {
        exposed.add(new Cells(read, access.exposed()));
        if (isUnseen) {
          exposedUnseen.add(exposed.getLast());
        }
      }
    }
  }

  private List<Touch> changedRows(Access access) {
    Table table = access.table();
    List<RowChange> all = access.changes() == 0 ? null : written.in(table);
    return all == null || all.size() > Spans.FEW
        ? List.of()
        : all.stream()
            .flatMap(
                change ->
                    Stream.of(true, false)
                        .map(
                            old ->
                                written.place(
                                    table, change, old, table.name, table.layout(), true)))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Whether it is known to have changed a row. */
  public boolean showsChanges() {
    return written.hasAny();
  }

  /** Follows the last access. */
  public void finish() {
    writes.forEach(ActualWrites::finish);
    if (writer.returnedRows != null) {
      writer.returnedRows.note(effects, footprint.call, writer);
    }
    if (!releases.isEmpty()) {
      List.of(reads, needs, releases).forEach(ActualFootprint::dropDuplicates);
    }
    if (changes.size() > Spans.FEW) {
      var byColumns = new LinkedHashMap<Long, List<Touch>>();
      changes.forEach(
          it -> byColumns.computeIfAbsent(it.columns(), _ -> new ArrayList<>()).add(it.rows()));
      changes.clear();
      byColumns.forEach(
          (columns, rows) -> Spans.cover(rows).forEach(it -> changes.add(new Cells(it, columns))));
    }
  }

  /** Locks the rows, and counts them as changed if the access is a write. */
  void take(Access access, List<Touch> rows) {
    for (Touch read : rows) {
      locks.add(access, read);
      if (access.changes() != 0) {
        changes.add(new Cells(Footprint.written(read), access.changes()));
      }
    }
  }

  private ActualWrites writesTo(Table table) {
    for (ActualWrites each : writes) {
      if (each.table == table) {
        return each;
      }
    }
    writes.add(new ActualWrites(this, table, writer));
    return writes.getLast();
  }

  /** Reads those of the rows that meet its conditions, and gives the objects of their changes. */
  private List<Touch> search(Access access, @Nullable Selection selection, List<Touch> rows) {
    Table table = access.table();
    long decisive = Search.decisive(effects, access);
    // Another condition may fail on a row that has another value.
    List<Touch> values =
        selection == null
                || table.valueLines().isEmpty()
                || Touch.areRows(rows)
                || footprint.mayMeetBadRow()
            ? null
            : byValue(table, selection, decisive, rows);
    if (values == null) {
      rows.forEach(it -> read(access, locks.narrowed(table, decisive, it)));
      return rows;
    }
    if (!rows.getFirst().isWholeTable()) {
      beyondKeys.add(new Cells(Touch.wholeTable(Touch.Mode.READ, table.name), decisive));
    }
    values.forEach(it -> read(access, it));
    return values;
  }

  private @Nullable List<Touch> byValue(
      Table table, Selection selection, long decisive, List<Touch> rows) {
    List<Touch> equal = search.byValue(table, selection.columns(), decisive);
    // A claim's own keys confine it further.
    return equal != null
            || selection.ranges().isEmpty()
            || effects.locking.skipping.contains(table)
            || !rows.getFirst().isWholeTable()
        ? equal
        : search.byRange(table, selection.ranges(), decisive);
  }

  /** A foreign key seeks under a snapshot of its own, once it has waited. */
  private void read(Access access, Touch read) {
    if (read.isRow()) {
      reads.add(read);
    } else {
      reads.addAll(Spans.graded(read));
    }
    if (access.mode() != Mode.READ) {
      (access.exposed() == 0 ? needs : sought).add(read);
    }
  }

  /** The rows in its result, if those are just the ones that it locked. */
  private @Nullable List<Touch> shown(Access access, Selection selection) {
    return selection.reach() == Reach.SHOWN && !written.mayDeviate && access.table().traced != null
        ? footprint.values.shownRows(access.table())
        : null;
  }

  /** A {@link Claim} knows better where locked rows are skipped. */
  private List<Touch> candidates(Access access, Selection selection, List<Touch> rows) {
    List<Touch> found =
        selection.candidates().isEmpty()
                || access.mode() == Mode.INSERT
                || effects.locking.skipping.contains(access.table())
            ? null
            : search.candidates(access.table(), selection);
    return found == null ? rows : found;
  }

  private static void dropDuplicates(List<Touch> touches) {
    if (touches.size() <= MAX_SCANNED) {
      for (int i = touches.size() - 1; i > 0; i--) {
        if (touches.indexOf(touches.get(i)) < i) {
          touches.remove(i);
        }
      }
    } else {
      List<Touch> distinct = Spans.cover(List.copyOf(new LinkedHashSet<>(touches)));
      touches.clear();
      touches.addAll(distinct);
    }
  }
}
