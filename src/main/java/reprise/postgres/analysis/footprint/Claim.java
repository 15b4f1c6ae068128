package reprise.postgres.analysis.footprint;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;

/** The rows of one table that an execution with SKIP LOCKED took in production. */
public final class Claim {
  private static final int MAX_ROWS = 1000;

  /** With these, it locks rows in a way that others may share, or that it does not return. */
  private static final Set<String> UNUSUAL = Tokens.words("share offset");

  /** Around the query that skips, these may drop some of its rows. */
  private static final Set<String> FILTERS =
      Tokens.words("and or not join limit fetch distinct group except intersect");

  /** The line on which its table's rows are. */
  public final String table;

  /** Whether {@link #rows} are proved to be all that it locked there. */
  public final boolean whole;

  /** Whether it depends on no other rows than those that it may lock. */
  public final boolean readsNothingElse;

  /** Reads of those that are known. */
  public final List<Touch> rows;

  /** Reads of all that another transaction may hold to make it skip a row. */
  public final List<Touch> obstacles;

  public final @Nullable OwnQueue ownQueue;

  /** Whether, besides, a row that it passes over can neither make it fail nor run code. */
  private final boolean onlyTestsRows;

  /** Whether its lock is FOR UPDATE, and can keep no foreign key's check waiting. */
  private final boolean locksKeys;

  /** A read of the keys among which it looked. */
  private final Touch scanned;

  private final Table source;
  private final Optional<Catalog.Relation> relation;
  private final List<String> columns;
  private final List<List<String>> keys;

  private Claim(Footprint footprint, Table source) {
    this.source = source;
    table = source.name;
    relation = source.root().or(() -> amongNamesakes(footprint, source));
    columns = relation.map(Catalog.Relation::key).orElse(List.of());
    obstacles =
        List.of(
            Touch.wholeTable(Touch.Mode.READ, table),
            Touch.wholeTable(Touch.Mode.READ, source.checksLine));
    List<List<String>> found = isPlain(footprint.effects) ? keysOf(footprint) : null;
    readsNothingElse =
        footprint.effects.accesses.stream()
            .allMatch(
                it ->
                    it.exposed() == 0 || (it.table() == source && it.mode() != Effects.Mode.READ));
    keys = found == null ? List.of() : found;
    whole = found != null && usesAllItLocks(footprint.effects.command);
    rows =
        keys.isEmpty()
            ? List.of()
            : footprint.values.rows(
                source,
                new RowReach.Keys(
                    keys.stream()
                        .map(key -> key.stream().map(RowObjects::literal).toList())
                        .toList()));
    Effects effects = footprint.effects;
    locksKeys = whole && !source.isLinked() && !effects.command.has("no", "key");
    onlyTestsRows =
        effects.accesses.size() == 1
            && !(effects.code.opaque || effects.code.readsAnything || effects.badRows.mayFail())
            && effects.code.routines.isEmpty()
            && !footprint.takesAnyRows();
    scanned = FirstRows.of(footprint, source, whole ? rows : List.of());
    ownQueue = whole ? OwnQueue.of(footprint, source) : null;
  }

  /** Those who lock a table's rows amend this line, and those who skip them read it. */
  public static String locksLine(String table) {
    return table + "#row locks";
  }

  /** Whether a touch is of its table's rows by their keys, or of the locks on them. */
  public boolean isAboutRows(Touch touch) {
    return touch.table().equals(table)
        || touch.table().equals(source.steadyLine)
        || touch.table().equals(locksLine(table));
  }

  /** Those of a query's cells on which its result depends. */
  public List<Cells> amongScanned(List<Cells> exposed) {
    Touch all = Touch.wholeTable(Touch.Mode.READ, table);
    return exposed.stream()
        .map(it -> onlyTestsRows && it.rows().equals(all) ? new Cells(scanned, it.columns()) : it)
        .toList();
  }

  /** One for each table in which it skips locked rows. */
  public static List<Claim> of(Footprint footprint) {
    return footprint.effects.locking.skipping.stream().map(it -> new Claim(footprint, it)).toList();
  }

  /** A query that locks the known rows, no more strongly than it did, and returns none. */
  public String lockQuery() {
    int width = columns.size();
    return "SELECT FROM %s WHERE (%s) IN (%s) OFFSET %d FOR %s SKIP LOCKED"
        .formatted(
            relation.orElseThrow().qualified(),
            columns.stream().map(Database::quote).collect(joining(", ")),
            IntStream.range(0, keys.size())
                .mapToObj(
                    row ->
                        IntStream.rangeClosed(1, width)
                            .mapToObj(i -> "$" + (row * width + i))
                            .collect(joining(", ", "(", ")")))
                .collect(joining(", ")),
            MAX_ROWS,
            locksKeys ? "UPDATE" : "NO KEY UPDATE");
  }

  /** That query's. */
  public List<String> lockArguments() {
    return keys.stream().flatMap(List::stream).toList();
  }

  /** Replaces its statement's touches of ranges of the table by touches of its rows, if it can. */
  public List<Touch> narrow(List<Touch> touches) {
    if (!whole || !rows.stream().allMatch(Touch::isRow)) {
      return touches;
    }
    var narrow = new LinkedHashSet<Touch>();
    for (Touch touch : touches) {
      if (touch.isRow() || !(isOfItsLocks(touch) || touch.table().equals(source.steadyLine))) {
        narrow.add(touch);
      } else {
        Touch.Mode mode = touch.mode() == Touch.Mode.READ ? Touch.Mode.READ : Touch.Mode.WRITE;
        rows.forEach(row -> narrow.add(Touch.row(mode, touch.table(), row.low())));
      }
    }
    return List.copyOf(narrow);
  }

  /**
   * Whether another statement may have locked rows of the table that others can see.
   *
   * @param held reads of the rows that its transaction is known to have locked before
   */
  public boolean mayBeObstructedBy(Effects other, List<Touch> locks, Set<Touch> held) {
    if (other.code.opaque || other.locking.exclusive) {
      return true;
    }
    for (Touch lock : locks) {
      if (isOfItsLocks(lock)
          && !(lock.isRow() && held.contains(Touch.row(Touch.Mode.READ, table, lock.low())))) {
        return other.accesses.stream()
            .anyMatch(
                it ->
                    it.table().name.equals(table)
                        && it.mode() != Effects.Mode.READ
                        && it.mode() != Effects.Mode.INSERT);
      }
    }
    return false;
  }

  public boolean mayGetRowsFrom(Effects other) {
    return other.code.opaque || other.stores(source);
  }

  /** Reads of the table's rows that another statement, which has these locks, surely deleted. */
  public List<Touch> deletedBy(Footprint other, List<Touch> locks) {
    if (other.effects.accesses.stream()
        .noneMatch(it -> it.table() == source && it.own() && it.mode() == Effects.Mode.DELETE)) {
      return List.of();
    }
    List<Touch> locked =
        locks.stream().filter(it -> it.table().equals(table)).map(Touch::asRead).toList();
    return locked.size() == other.call.outcome.rowCount() ? locked : List.of();
  }

  /** The only one of the tables with that name that its result or its row changes show. */
  private static Optional<Catalog.Relation> amongNamesakes(Footprint footprint, Table source) {
    List<RowChange> changes = footprint.values.rowChanges().orElse(List.of());
    List<Catalog.Relation> shown =
        source.parts.stream()
            .filter(
                part ->
                    footprint.call.origins.stream().anyMatch(it -> it.table() == (int) part.oid())
                        || changes.stream().anyMatch(it -> it.table().equals(part.qualified())))
            .toList();
    return shown.stream().findFirst().filter(_ -> shown.size() == 1 && source.namesakes != null);
  }

  public boolean isOfItsLocks(Touch touch) {
    return touch.table().equals(table) || touch.table().equals(source.checksLine);
  }

  /** Whether it locks rows of the table once, and writes to it at most once. */
  private boolean isPlain(Effects effects) {
    return !columns.isEmpty()
        && effects.locking.skipping.size() == 1
        && !effects.command.hasAny(UNUSUAL)
        && effects.count(source, Effects.Mode.LOCK) == 1
        && effects.count(source, Effects.Mode.INSERT) + effects.count(source, Effects.Mode.SHARE)
            == 0
        && rewrites(effects) <= 1;
  }

  private long rewrites(Effects effects) {
    return effects.count(source, Effects.Mode.UPDATE) + effects.count(source, Effects.Mode.DELETE);
  }

  /** Null unless its result or its row changes give them all, in every client's encoding. */
  private @Nullable List<List<String>> keysOf(Footprint footprint) {
    long count = footprint.call.outcome.rowCount();
    List<List<String>> found = count == 0 ? List.of() : shown(footprint, count);
    if (rewrites(footprint.effects) > 0) {
      List<List<String>> written =
          footprint.values.rowChanges().map(this::written).orElse(List.of());
      found = written.isEmpty() ? found : written;
    }
    return found != null
            && found.size() <= MAX_ROWS
            && found.stream().flatMap(List::stream).allMatch(Claim::isAscii)
            && isAscii(table + columns)
        ? found
        : null;
  }

  private @Nullable List<List<String>> shown(Footprint footprint, long count) {
    Catalog.Relation root = relation.orElseThrow();
    List<List<String>> cells =
        columns.stream().map(it -> footprint.values.shown(root, it)).toList();
    return cells.stream().anyMatch(List::isEmpty)
        ? null
        : IntStream.range(0, (int) count)
            .mapToObj(row -> cells.stream().map(it -> it.get(row)).toList())
            .distinct()
            .toList();
  }

  private List<List<String>> written(List<RowChange> changes) {
    List<String> names = source.qualifiedNames();
    var found = new ArrayList<List<String>>();
    for (RowChange change : changes) {
      if (names.contains(change.table())) {
        var row = change.before().isEmpty() ? change.after() : change.before();
        List<String> key = columns.stream().map(row::get).filter(Objects::nonNull).toList();
        if (key.size() < columns.size()) {
          return List.of();
        }
        found.add(key);
      }
    }
    return found;
  }

  /** Its own text must name the table, or its session may not have the right to lock its rows. */
  private boolean usesAllItLocks(Tokens sql) {
    int skip = 0;
    while (skip < sql.size() && !sql.is(skip, "skip", "locked")) {
      skip++;
    }
    int from = skip;
    for (int depth = 0; from > 0 && (depth > 0 || !sql.is(from - 1, "(")); from--) {
      depth += sql.is(from - 1, ")") ? 1 : sql.is(from - 1, "(") ? -1 : 0;
    }
    String name = relation.orElseThrow().name();
    return skip < sql.size()
        && IntStream.range(from, skip).anyMatch(i -> sql.name(i).equals(name))
        && !sql.slice(0, from).hasAny(FILTERS)
        && !sql.from(sql.find(skip, Set.of())).hasAny(FILTERS);
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(it -> it < 128);
  }
}
