package reprise.postgres.analysis.tables;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.sql.text.Tokens;

/**
 * One object for all the relations that share a name or a partition tree. Merging relations only
 * adds edges, and makes a session's search path irrelevant.
 *
 * <p>A set of its columns is a 64-bit mask, in which {@link #EXISTENCE} stands for which rows there
 * are.
 */
public final class Table {
  public static final long EXISTENCE = Long.MIN_VALUE;

  /** Stands for the keys that are taken, as far as they can make an insert fail. */
  public static final long COLLISIONS = 1L << 62;

  public static final long ALL = -1;

  /** Further columns share these. */
  public static final int COLUMN_BITS = 62;

  /** What comes before the name of a materialized view in digests. */
  public static final String MATERIALIZED = "materialized view ";

  /** The table whose rows they count as, also in digests. */
  public static final String LARGE_OBJECTS = "large objects";

  public static final String UNIQUE_VALUES = "#unique values";
  public static final String KEY_CHECKS = "#key checks";

  /** A foreign key from another table to this one. */
  public record Child(Table table, Catalog.ForeignKey key) {}

  /** Busy columns, for the transactions that began after a time. */
  private record Busy(long columns, long since) {}

  public final String name;

  /**
   * The names of its other lines of objects, which {@link
   * reprise.postgres.analysis.footprint.Locks} describes.
   */
  public final String steadyLine;

  public final String checksLine;
  public final String uniqueLine;

  /** Null unless a capture has all its row changes. */
  public @Nullable TracedTable traced;

  /** Null unless it stands for several tables with the same keys. */
  public @Nullable SameNamedTables namesakes;

  /** The relations that a catalog showed. */
  public final List<Catalog.Relation> parts = new ArrayList<>();

  /** Those, and what the capture's own statements defined under their names. */
  public final List<Catalog.Relation> definitions = new ArrayList<>();

  public final List<Child> children = new ArrayList<>();

  /** A column keeps its bit, whatever becomes of it. */
  private final Map<String, Long> bits = new HashMap<>();

  /** Each has the columns of the one before. */
  private final List<Busy> busy = new ArrayList<>(0);

  /** The lines that it had when it ceased to be traced. Writes go on amending those. */
  private List<TracedTable.ValueLine> formerLines = List.of();

  private final Set<String> columnNames = new HashSet<>();
  private List<Catalog.Column> catalogColumns = List.of();
  private List<Catalog.Column> placedKey = List.of();
  private KeyLayout layout = new KeyLayout(List.of());
  private List<KeyLayout> contestedKeys = List.of();
  private long contestedMask;
  private boolean nullsCollide;
  private boolean defersUniqueKeys;
  private boolean partitioned;
  private boolean hasPrimaryKey;
  private long keyMask;
  private boolean linksToParents;
  private final Set<String> derived = new HashSet<>();
  private final Set<String> kinds = new HashSet<>(2);
  private long uniqueMask;
  private long checkMask;
  private List<List<String>> uniqueKeys = List.of();
  private SequencedMap<String, ValueType> columnTypes = new LinkedHashMap<>();
  private boolean hasKnownColumns;
  private @Nullable List<String> rowKey;

  /** Whether at some time it had other columns or keys than the catalogs show. */
  private boolean reshaped;

  /** Whether at some time its keys may have been others, or have compared otherwise. */
  private boolean rekeyed;

  /** The columns that got their defaults during the capture. */
  private final Set<String> refilled = new HashSet<>();

  public Table(String name) {
    this.name = name;
    steadyLine = name + "#steady columns";
    checksLine = name + KEY_CHECKS;
    uniqueLine = name + UNIQUE_VALUES;
  }

  /** Forgets all that {@link #add} and {@link #complete} have given it, but its columns' bits. */
  public void undefine() {
    List.of(parts, definitions, children, columnNames, derived, kinds, refilled)
        .forEach(Collection::clear);
    catalogColumns = List.of();
    contestedMask = 0;
    keyMask = 0;
    uniqueMask = 0;
    checkMask = 0;
    nullsCollide = false;
    defersUniqueKeys = false;
    partitioned = false;
    hasPrimaryKey = false;
    linksToParents = false;
    reshaped = false;
    rekeyed = false;
    complete(_ -> false);
  }

  /** For a table whose row changes no longer tell all. */
  public void untrace() {
    formerLines = valueLines().stream().map(TracedTable.ValueLine::unread).toList();
    traced = null;
  }

  /** Relations from a catalog must come before those that the capture defined. */
  public void add(Catalog.Relation relation) {
    definitions.add(relation);
    kinds.add(relation.kind());
    if (relation.oid() != Catalog.Relation.DEFINED_IN_WINDOW) {
      parts.add(relation);
      hasPrimaryKey |= !relation.key().isEmpty();
    } else {
      reshaped |= relation.kind().equals(Catalog.Relation.TEMPORARY);
      rekeyed |= relation.kind().equals(Catalog.Relation.REKEYED);
      for (Catalog.Column column : relation.columns()) {
        reshaped |= !columnNames.contains(column.name());
        if (!column.fill().isEmpty()) {
          refilled.add(column.name());
        }
      }
    }
    relation.columns().stream()
        .filter(Catalog.Column::derived)
        .forEach(it -> derived.add(it.name()));
    for (Catalog.Column column : relation.columns()) {
      columnNames.add(column.name());
      bits.putIfAbsent(column.name(), 1L << (bits.size() % COLUMN_BITS));
    }
    relation.uniques().forEach(index -> uniqueMask |= deciding(index));
    checkMask |= mentioned(relation.checks());
    keyMask |= mask(relation.key());
    nullsCollide |=
        relation.uniques().stream().anyMatch(it -> Tokens.of(it).has("not", "distinct"));
    defersUniqueKeys |=
        relation.oid() == Catalog.Relation.DEFINED_IN_WINDOW
            ? relation.defers()
            : relation.uniques().stream().anyMatch(it -> it.endsWith(" DEFERRABLE"));
    partitioned |= relation.kind().equals("p");
    linksToParents |= !relation.foreignKeys().isEmpty();
  }

  /** Works out its keys and columns, once all its relations have been added. */
  public void complete(Predicate<Long> isComposite) {
    namesakes =
        !reshaped && !rekeyed && SameNamedTables.areAlike(parts)
            ? new SameNamedTables(parts)
            : null;
    Optional<Catalog.Relation> root =
        (namesakes == null ? root() : Optional.of(parts.getFirst())).filter(_ -> !reshaped);
    if (definitions.size() == parts.size()) {
      catalogColumns =
          namesakes == null
              ? root.map(Catalog.Relation::columns).orElse(List.of())
              : SameNamedTables.commonColumns(parts);
    }
    List<Catalog.Column> key =
        root.stream()
            .flatMap(it -> it.key().stream().flatMap(name -> column(it, name).stream()))
            .toList();
    boolean placed =
        !key.isEmpty()
            && !rekeyed
            && key.stream().anyMatch(KeyValues::canPlace)
            && key.stream().allMatch(column -> hasStandIn(column.name()));
    layout = new KeyLayout(placed ? key : List.of());
    placedKey = key().stream().filter(KeyValues::canPlace).toList();
    // A unique index does not cover a table's heirs.
    root = root.filter(it -> parts.size() == 1 || namesakes != null || it.kind().equals("p"));
    uniqueKeys = root.map(Table::uniqueKeysOf).orElse(List.of());
    findContested(root);
    var columns = new LinkedHashMap<String, ValueType>();
    for (Catalog.Column column : parts.stream().flatMap(it -> it.columns().stream()).toList()) {
      columns.merge(
          column.name(), ValueType.of(column, isComposite.test(column.type())), ValueType::or);
    }
    columnTypes = columns;
    hasKnownColumns = !reshaped && parts.stream().map(Table::columnNames).distinct().count() == 1;
    rowKey = root.map(Catalog.Relation::key).filter(it -> !it.isEmpty()).orElse(null);
  }

  /** What decides a row's value in a unique index. Under one on a constant, that there is a row. */
  private long deciding(String index) {
    long columns = Tokens.of(index).has(".", "*") ? ~EXISTENCE : mentioned(index);
    return columns == 0 ? COLLISIONS : columns;
  }

  private void findContested(Optional<Catalog.Relation> root) {
    var keys = new ArrayList<KeyLayout>();
    for (String index : all(Catalog.Relation::uniques)) {
      List<String> names = indexed(Tokens.of(index));
      List<Catalog.Column> columns =
          root.stream().flatMap(it -> names.stream().flatMap(n -> column(it, n).stream())).toList();
      if (key().isEmpty() || !columns.containsAll(key())) {
        contestedMask |= deciding(index);
        keys.add(new KeyLayout(columns.size() == names.size() ? columns : List.of()));
      }
    }
    contestedKeys = keys;
  }

  public String name() {
    return name;
  }

  /** Its names in digests. */
  public List<String> qualifiedNames() {
    if (name.equals(LARGE_OBJECTS)) {
      return List.of(name);
    }
    return parts.stream()
        .map(part -> (part.kind().equals("m") ? MATERIALIZED : "") + part.qualified())
        .distinct()
        .toList();
  }

  /** The one relation that has this name, if rows can be told apart by its definition. */
  public Optional<Catalog.Relation> root() {
    List<Catalog.Relation> roots = roots();
    return roots.size() == 1 ? Optional.of(roots.getFirst()) : Optional.empty();
  }

  public List<Catalog.Relation> roots() {
    return parts.stream().filter(it -> it.ancestors().isEmpty()).toList();
  }

  /** Those of its one definition or of all its namesakes. None if the capture changed any. */
  public List<Catalog.Column> columns() {
    return catalogColumns;
  }

  /** Whether it has such columns, and is a table with no heirs or a tree of partitions. */
  public boolean storesItsRows() {
    return !columns().isEmpty()
        && (parts.size() == 1 || namesakes != null || partitioned)
        && parts.stream().allMatch(it -> it.kind().matches("[rp]"));
  }

  /** Whether that line of objects is one of its own. */
  public boolean hasLine(String line) {
    return line.equals(name) || line.startsWith(name + "#");
  }

  /** Whether the row changes have all its writes. */
  public boolean isDecoded(RowKeys keys) {
    return !parts.isEmpty()
        && !hasKind(Catalog.Relation.TEMPORARY)
        && !hasKind(Catalog.Relation.UNDECODED)
        && parts.stream()
            .allMatch(it -> it.kind().matches("[pv]") || keys.tables().containsKey(it.qualified()));
  }

  public boolean isPartitioned() {
    return partitioned;
  }

  public List<TracedTable.ValueLine> valueLines() {
    return traced == null ? formerLines : traced.lines;
  }

  public TracedTable.@Nullable ValueLine lineOfQueues() {
    for (TracedTable.ValueLine line : valueLines()) {
      if (line.ofQueues()) {
        return line;
      }
    }
    return null;
  }

  /** Whether a unique index may take nulls for equal. */
  public boolean nullsCollide() {
    return nullsCollide;
  }

  /** Whether a unique index may be checked at a commit. */
  public boolean defersUniqueKeys() {
    return defersUniqueKeys;
  }

  public long bit(Catalog.Column column) {
    return bits.getOrDefault(column.name(), ALL);
  }

  /** The primary key's columns, or none if its rows are not objects of their own. */
  public List<Catalog.Column> key() {
    return layout.columns();
  }

  /** Those of them that decide where a row lies. */
  public List<Catalog.Column> placedKey() {
    return placedKey;
  }

  public KeyLayout layout() {
    return layout;
  }

  /** The columns of its primary key, and of each unique index that is just a list of columns. */
  public List<List<String>> uniqueKeys() {
    return uniqueKeys;
  }

  public SequencedMap<String, ValueType> columnTypes() {
    return columnTypes;
  }

  /** False if it may have other columns than those, or if their order is not known. */
  public boolean hasKnownColumns() {
    return hasKnownColumns;
  }

  /** The columns in which no two of its rows are equal, if there are such. */
  public @Nullable List<String> rowKey() {
    return rowKey;
  }

  public ValueType typeOf(String column) {
    return columnTypes.getOrDefault(column, ValueType.PLAIN);
  }

  /** The columns of the relation with that name, in their order, or none if that is not known. */
  public List<String> columnsOf(String relation) {
    List<List<String>> lists =
        parts.stream()
            .filter(it -> it.name().equals(relation))
            .map(Table::columnNames)
            .distinct()
            .toList();
    return lists.size() == 1 && !reshaped ? lists.getFirst() : List.of();
  }

  /** The columns that have a default or a generating expression. */
  public List<Catalog.Column> filled() {
    return all(Catalog.Relation::columns).stream().filter(it -> !it.fill().isEmpty()).toList();
  }

  /** Whether a replay can give the column's default production's values. */
  public boolean hasStandIn(String column) {
    return !refilled.contains(column);
  }

  public boolean isDerived(String column) {
    return derived.contains(column);
  }

  /** {@code kind} is as in {@code pg_class}. */
  public boolean hasKind(String kind) {
    return kinds.contains(kind);
  }

  /** Whether it has one definition, which the capture has not changed. */
  public boolean isAsInCatalog() {
    return root().isPresent() && definitions.size() == parts.size();
  }

  /** Whether only temporary tables have its name, so that no two sessions share a row or a lock. */
  public boolean isPrivate() {
    return parts.isEmpty()
        && hasKind(Catalog.Relation.TEMPORARY)
        && !(hasKind(Catalog.Relation.SHARED) || hasKind("v") || hasKind("m"));
  }

  public boolean isOneRelation() {
    return parts.size() <= 1;
  }

  /** Its definitions that have code which any access runs. */
  public List<Catalog.Relation> withCode() {
    return definitions.stream().filter(it -> !it.onAccess().isEmpty()).toList();
  }

  public boolean hasPrimaryKey() {
    return hasPrimaryKey;
  }

  /** Whether no insert can meet another row in a key that {@link #contestedKeys} lacks. */
  public boolean surelyHasNoPrimaryKey() {
    return !parts.isEmpty() && !reshaped && !rekeyed && !hasPrimaryKey();
  }

  /** Whether an update surely leaves each row under its key and in its partition. */
  public boolean keepsRowsInPlace(long changes) {
    // Only a partitioned table's primary key is known to hold the columns that it is divided by.
    return (changes & keyMask) == 0
        && parts.stream().noneMatch(part -> part.kind().equals("p") && part.key().isEmpty());
  }

  /** Whether it is at either end of a foreign key. */
  public boolean isLinked() {
    return !children.isEmpty() || linksToParents;
  }

  /** Whether a CHECK or a partition's bounds may turn a value of the column away. */
  public boolean mayReject(String column) {
    return parts.stream().anyMatch(part -> part.kind().equals("p"))
        || (checkMask & mask(List.of(column))) != 0;
  }

  /** The columns that a CHECK names. */
  public long checkedMask() {
    return checkMask;
  }

  /** The columns that share a CHECK or a unique index with others that a write may change. */
  public long checkedWith(long changes) {
    return ((changes & checkMask) == 0 ? 0 : checkMask)
        | ((changes & uniqueMask) == 0 ? 0 : uniqueMask);
  }

  /** The columns under a key, a CHECK or a foreign key. */
  public long constrainedMask() {
    return keyMask()
        | uniqueMask
        | checkMask
        | mask(
            all(Catalog.Relation::foreignKeys).stream()
                .flatMap(it -> it.columns().stream())
                .toList());
  }

  public boolean hasColumn(String column) {
    return columnNames.contains(column);
  }

  public <T> List<T> all(Function<Catalog.Relation, List<T>> items) {
    return definitions.stream().flatMap(part -> items.apply(part).stream()).distinct().toList();
  }

  public long mask(Collection<String> columns) {
    long mask = 0;
    for (String column : columns) {
      mask |= bits.getOrDefault(column, 0L);
    }
    return mask;
  }

  /** As {@link #mask}, but a name that the catalogs lack may be any column. */
  public long maskOrAll(Collection<String> columns) {
    return columns.isEmpty()
            || (!parts.isEmpty() && !reshaped && bits.keySet().containsAll(columns))
        ? mask(columns)
        : ALL;
  }

  /** The same for one column. */
  public long maskOrAll(String column) {
    return parts.isEmpty() || reshaped ? ALL : bits.getOrDefault(column, ALL);
  }

  /** The columns whose names occur in the definitions of constraints. */
  public long mentioned(String constraints) {
    Tokens sql = Tokens.of(constraints);
    return mask(IntStream.range(0, sql.size()).mapToObj(sql::name).toList());
  }

  public long keyMask() {
    return keyMask;
  }

  /** What a write must change to conflict with a foreign key's check. */
  public long identityMask() {
    return EXISTENCE | keyMask | uniqueMask;
  }

  /**
   * Whether a transaction's read of these columns may pass the updates of the table's busy columns,
   * which are those that the capture often updates. The others are its steady columns.
   */
  public boolean areSteady(long uses, long began) {
    return !busy.isEmpty() && began > busy.getFirst().since && (uses & busy.getLast().columns) == 0;
  }

  /** Whether such a read may overlap a transaction that changes these columns, and need them. */
  public boolean mayBeSteady(long changes, long began) {
    int known = busy.size() - 1;
    while (known > 0 && began <= busy.get(known).since) {
      known--;
    }
    return known >= 0 && (changes & ~busy.get(known).columns) != 0;
  }

  /**
   * Returns whether any is new. {@code since} is a time by which all transactions have ended that
   * were stamped without them.
   */
  public boolean addBusyColumns(long columns, long since) {
    long known = busy.isEmpty() ? 0 : busy.getLast().columns;
    return (columns & ~known) != 0 && busy.add(new Busy(known | columns, since));
  }

  /** The columns of the unique indexes in which rows with different primary keys can meet. */
  public long contestedMask() {
    return contestedMask;
  }

  /** Those indexes. One that is more than a list of columns has none here. */
  public List<KeyLayout> contestedKeys() {
    return contestedKeys;
  }

  public long uniqueMask() {
    return uniqueMask;
  }

  /** The lock that stands for all values under its unique indexes, the primary key's aside. */
  public Touch uniqueValues() {
    return Touch.wholeTable(Touch.Mode.AMEND, uniqueLine);
  }

  public long maskWhere(Predicate<Catalog.Column> test) {
    return mask(
        all(Catalog.Relation::columns).stream().filter(test).map(Catalog.Column::name).toList());
  }

  public static boolean hasFloat(List<Integer> types) {
    for (int i = 0; i < types.size(); i++) {
      if (ValueType.FLOATS.contains((long) types.get(i))) {
        return true;
      }
    }
    return false;
  }

  private static List<String> columnNames(Catalog.Relation relation) {
    return relation.columns().stream().map(Catalog.Column::name).toList();
  }

  private static List<List<String>> uniqueKeysOf(Catalog.Relation table) {
    var keys = new ArrayList<>(List.of(table.key()));
    for (String definition : table.uniques()) {
      Tokens index = Tokens.of(definition);
      if (!index.has("where")) {
        keys.add(indexed(index));
      }
    }
    keys.removeIf(List::isEmpty);
    return keys;
  }

  /** The items of a unique index, or none if it is an exclusion constraint's of another kind. */
  private static List<String> indexed(Tokens index) {
    return index.is(0, "using", "btree", "(")
        ? index.inside(2).split(",").stream().map(Tokens::canonical).toList()
        : List.of();
  }

  private static Optional<Catalog.Column> column(Catalog.Relation relation, String name) {
    return relation.columns().stream().filter(column -> column.name().equals(name)).findFirst();
  }
}
