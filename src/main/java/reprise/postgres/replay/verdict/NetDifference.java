package reprise.postgres.replay.verdict;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;

/**
 * Tells in which tables two streams of row changes may have left other rows, if both began with the
 * same. It keeps only the rows on which one side is ahead, so its memory stays flat while the two
 * are read in step. A table that it does not name is equal. Of some that it names, it is sure.
 */
final class NetDifference {
  /** Whose change it is. */
  enum Side {
    PRODUCTION,
    TEST
  }

  /** The state of a row that a side has left as it was when both last agreed on it. */
  private static final long AS_BEFORE = 0;

  private static final long DELETED = 1;

  private static final class Table {
    final String name;
    final Set<String> columns;
    final List<String> key;
    final boolean unique;

    /** Without a unique key: the hashes of production's new rows less its old, less the test's. */
    long balance;

    boolean unknown;

    Table(String name, Set<String> columns, RowKeys.Key key) {
      this.name = name;
      this.columns = columns;
      this.key = key.columns();
      unique = key.unique();
    }
  }

  private static final class Row {
    final Table table;

    /** Whether it was there when both last agreed on it. */
    final boolean existed;

    long production = AS_BEFORE;
    long test = AS_BEFORE;

    /** How many more changes production has made. */
    int lead;

    /**
     * Whether a side's state is no hash of the whole row, so that an equal row may have another.
     */
    boolean productionIsPartial;

    boolean testIsPartial;

    Row(Table table, boolean existed) {
      this.table = table;
      this.existed = existed;
    }

    /** An update on only one side may have changed nothing. */
    boolean surelyDiffers() {
      return exists(production) != exists(test)
          || (production != test
              && production != AS_BEFORE
              && test != AS_BEFORE
              && !productionIsPartial
              && !testIsPartial);
    }

    private boolean exists(long state) {
      return state == AS_BEFORE ? existed : state != DELETED;
    }
  }

  private final RowKeys keys;
  private final int mostRows;
  private final Map<String, Table> tables = new HashMap<>();
  private final Long2ObjectMap<Row> open = new Long2ObjectOpenHashMap<>();

  /**
   * @param columns those to compare, by table or partition. It passes over all others.
   */
  NetDifference(RowKeys keys, Map<String, Set<String>> columns, int mostRows) {
    this.keys = keys;
    this.mostRows = mostRows;
    columns.forEach(
        (name, compared) ->
            tables.put(
                name, new Table(name, compared, Objects.requireNonNull(keys.tables().get(name)))));
  }

  /** Each side's come in the order of its commits. Returns whether it follows the table. */
  boolean add(Side side, RowChange change) {
    if (change.kind() == RowChange.Kind.TRUNCATE) {
      // A quoted name may hold the comma that parts them.
      tables.values().forEach(it -> it.unknown |= change.table().contains(it.name));
      return false;
    }
    Table table = tables.get(change.table());
    if (table == null || table.unknown) {
      return false;
    }
    if (table.unique) {
      addKeyed(side, table, change);
    } else {
      addKeyless(side, table, change);
    }
    return true;
  }

  /** Those that may differ by now. */
  SortedSet<String> tables() {
    var differing = new TreeSet<String>();
    tables.values().stream()
        .filter(it -> it.unknown || it.balance != 0)
        .forEach(it -> differing.add(it.name));
    open.values().stream()
        .filter(it -> it.production != it.test)
        .forEach(it -> differing.add(it.table.name));
    return differing;
  }

  /** Those that do differ, once both sides have ended. */
  Set<String> surelyDiffering() {
    return Stream.concat(
            tables.values().stream().filter(it -> it.balance != 0),
            open.values().stream().filter(Row::surelyDiffers).map(it -> it.table))
        .filter(it -> !it.unknown)
        .map(it -> it.name)
        .collect(Collectors.toSet());
  }

  void writeTo(ByteWriter out) {
    var numbers = new HashMap<Table, Integer>();
    for (Table table : sorted()) {
      numbers.put(table, numbers.size());
      out.signed(table.balance).bool(table.unknown);
    }
    open.forEach(
        (id, row) ->
            out.int64(id)
                .varint(Objects.requireNonNull(numbers.get(row.table)))
                .bool(row.existed)
                .int64(row.production)
                .int64(row.test)
                .signed(row.lead)
                .bool(row.productionIsPartial)
                .bool(row.testIsPartial));
  }

  /** For a new one with the same tables. It takes all the bytes that are left. */
  void readFrom(ByteReader in) {
    List<Table> all = sorted();
    for (Table table : all) {
      table.balance = in.signed();
      table.unknown = in.bool();
    }
    while (in.hasMore()) {
      long id = in.int64();
      var row = new Row(all.get((int) in.varint()), in.bool());
      row.production = in.int64();
      row.test = in.int64();
      row.lead = (int) in.signed();
      row.productionIsPartial = in.bool();
      row.testIsPartial = in.bool();
      open.put(id, row);
    }
  }

  private List<Table> sorted() {
    return List.copyOf(new TreeMap<>(tables).values());
  }

  int openRows() {
    return open.size();
  }

  private void addKeyed(Side side, Table table, RowChange change) {
    Map<String, @Nullable String> before = keys.before(change);
    if (before.containsValue(null)) {
      table.unknown = true;
      return;
    }
    if (change.kind() == RowChange.Kind.DELETE) {
      set(side, rowOf(table, before), table, true, DELETED, true);
      return;
    }
    // An update leaves out the large values that it has not changed.
    boolean whole = change.after().keySet().containsAll(table.columns);
    Map<String, @Nullable String> after = change.before().isEmpty() ? before : keys.after(change);
    if (!after.equals(before)) {
      table.unknown |= !whole;
      set(side, rowOf(table, before), table, true, DELETED, true);
    }
    boolean existed = change.kind() == RowChange.Kind.UPDATE && after.equals(before);
    set(
        side,
        rowOf(table, after),
        table,
        existed,
        hash(change.after(), table.columns, true),
        whole);
  }

  private void addKeyless(Side side, Table table, RowChange change) {
    if (table.key.isEmpty() && change.kind() != RowChange.Kind.INSERT) {
      table.unknown = true;
      return;
    }
    long added = 0;
    if (change.kind() != RowChange.Kind.DELETE) {
      var row = new HashMap<String, @Nullable String>(change.before());
      row.putAll(change.after());
      added += hash(row, table.columns, false);
    }
    if (change.kind() != RowChange.Kind.INSERT) {
      added -= hash(change.before(), table.columns, false);
    }
    table.balance += side == Side.PRODUCTION ? added : -added;
  }

  private static long rowOf(Table table, Map<String, @Nullable String> key) {
    return Hashes.of(Hashes.of(table.name), hash(key, key.keySet(), true));
  }

  /** {@code existed} tells of the row before this change. */
  private void set(Side side, long id, Table table, boolean existed, long state, boolean whole) {
    Row row = open.computeIfAbsent(id, _ -> new Row(table, existed));
    if (side == Side.PRODUCTION) {
      row.production = whole ? state : Hashes.of(row.production, state);
      row.productionIsPartial = !whole;
      row.lead++;
    } else {
      row.test = whole ? state : Hashes.of(row.test, state);
      row.testIsPartial = !whole;
      row.lead--;
    }
    // A side that is ahead may only have come back to an earlier value.
    if (row.production == row.test && row.lead == 0) {
      open.remove(id);
    } else if (open.size() > mostRows) {
      makeRoom();
    }
  }

  /** A mended row has more changes on the test's side. If that is not all, tables are given up. */
  private void makeRoom() {
    open.values().removeIf(it -> it.production == it.test);
    if (open.size() > mostRows / 2) {
      open.values().forEach(it -> it.table.unknown = true);
      open.clear();
    }
  }

  /** The same for any order of the columns. An old row comes without its nulls. */
  private static long hash(
      Map<String, @Nullable String> row, Set<String> columns, boolean withNulls) {
    long sum = 0;
    for (Map.Entry<String, @Nullable String> cell : row.entrySet()) {
      String value = cell.getValue();
      if (columns.contains(cell.getKey()) && (value != null || withNulls)) {
        sum += Hashes.of(Hashes.of(cell.getKey()), value == null ? 0 : Hashes.of(value));
      }
    }
    return Hashes.of(sum, sum);
  }
}
