package reprise.postgres.analysis.actual;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.LookupIndex;
import reprise.postgres.analysis.tables.OldValues;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedRows;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.Triggers;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.raw.Snapshot;

/**
 * Makes a {@link TracedTable} of each table that a capture's row changes cover, with the lines and
 * look-ups that its common statements can use. Rows are read only once a statement needs them.
 */
public final class TableTracer {

  private final Schema schema;
  private final TracedRows rows;
  private final Map<Table, TracedTable> tables = new LinkedHashMap<>();

  /** The relations that each had when it was first traced. */
  private final Map<Table, List<Catalog.Relation>> parts = new HashMap<>();

  /** The columns whose old values may be asked for. */
  private final Map<Table, Set<Column>> followed = new HashMap<>();

  /** The qualified names of the tables that are known to be written or locked often. */
  private final Set<String> written = new HashSet<>();

  private RowLog log;
  private int sampledParts;

  /** Must come before the first footprint under the schema, and so must a {@link #take}. */
  public TableTracer(Schema schema, RowLog log, Snapshot first, TracedRows.Base base) {
    this.schema = schema;
    this.log = log;
    rows = new TracedRows(log, first, base, tables);
    schema.tables.values().stream().distinct().forEach(this::add);
  }

  /** Gives up the tables that the schema or the keys now have otherwise. */
  public void redefine(RowKeys keys) {
    for (Table table : List.copyOf(tables.keySet())) {
      if (!table.storesItsRows()
          || !table.isDecoded(keys)
          || !table.parts.equals(parts.get(table))
          || new Triggers(schema, table).maySkipRows()
              != Objects.requireNonNull(table.traced).skipsRows) {
        table.untrace();
        tables.remove(table);
      }
    }
  }

  /**
   * Takes the row changes so far, and serves the schema's common statements. No footprint may be
   * made meanwhile. Returns the tables that have got further lines, which have this {@code since}.
   */
  public Set<Table> take(RowLog longer, long since) {
    log = longer;
    written.addAll(log.oftenChanged(sampledParts));
    sampledParts = log.seal.parts();
    Set<Table> changed = serve(schema.common, since);
    followed.forEach(this::followOldValues);
    rows.extend(log);
    return changed;
  }

  private void add(Table table) {
    if (table.storesItsRows() && table.isDecoded(log.keys)) {
      Set<String> key = Set.copyOf(primaryKey(table));
      boolean keyed =
          keysOf(table).stream()
              .allMatch(it -> it.unique() && key.equals(Set.copyOf(it.columns())));
      table.traced =
          new TracedTable(
              table,
              new Triggers(schema, table).maySkipRows(),
              keyed ? primaryKey(table) : List.of());
      tables.put(table, table.traced);
      parts.put(table, List.copyOf(table.parts));
    }
  }

  /** A table that is seldom written or locked needs no narrow reads. */
  private Set<Table> serve(List<Effects> common, long since) {
    common.stream()
        .flatMap(it -> it.accesses.stream())
        .filter(it -> it.mode() == Effects.Mode.LOCK || it.changes() != 0)
        .map(Effects.Access::table)
        .distinct()
        .forEach(it -> written.addAll(it.qualifiedNames()));
    var choices = new LinkedHashMap<Table, ValueLines>();
    tables.forEach(
        (table, traced) -> {
          if (traced.names.stream().anyMatch(written::contains)) {
            choices.put(table, new ValueLines(table));
          }
        });
    for (Effects effects : common) {
      for (Effects.Access access : effects.accesses) {
        ValueLines lines = choices.get(access.table());
        Selection selection = effects.selections.get(access);
        if (lines != null && selection != null) {
          lines.note(effects, access, selection);
          selection.columns().values().forEach(this::prepare);
          selection.candidates().forEach(key -> key.values().forEach(this::prepare));
        }
      }
    }
    var changed = new LinkedHashSet<Table>();
    choices.forEach(
        (table, lines) -> {
          TracedTable traced = Objects.requireNonNull(table.traced);
          if (lines.addTo(traced.lines, since)) {
            changed.add(table);
          }
          traced.lines.forEach(it -> follow(table, it.layout().columns()));
          table.contestedKeys().forEach(it -> follow(table, it.columns()));
        });
    return changed;
  }

  private void prepare(Selection.Choice choice) {
    choice.parts().forEach(this::prepare);
    if (choice instanceof Selection.LookedUp(var lookup, _)) {
      TracedTable traced = lookup.table().traced;
      if (traced != null) {
        traced.indexes.computeIfAbsent(lookup, _ -> new LookupIndex(rows, lookup));
      }
    } else if (choice instanceof Selection.Changed(var table, var column, boolean old) && old) {
      follow(table, List.of(column));
    }
  }

  private void follow(Table table, List<Column> columns) {
    followed.computeIfAbsent(table, _ -> new LinkedHashSet<>()).addAll(columns);
  }

  /** Each change must give its row's primary key, which a full replica identity does too. */
  private void followOldValues(Table table, Set<Column> columns) {
    TracedTable traced = table.traced;
    if (traced == null) {
      return;
    }
    List<String> key = primaryKey(table);
    columns.removeIf(it -> key.contains(it.name()) || it.derived());
    if (!key.isEmpty()
        && !columns.isEmpty()
        && (traced.oldValues == null || !traced.oldValues.columns.containsAll(columns))
        && keysOf(table).stream().allMatch(it -> it.columns().containsAll(key))) {
      traced.oldValues = new OldValues(rows, table, key, List.copyOf(columns));
    }
  }

  private List<RowKeys.Key> keysOf(Table table) {
    return table.qualifiedNames().stream()
        .filter(log.keys.tables()::containsKey)
        .map(it -> Objects.requireNonNull(log.keys.tables().get(it)))
        .toList();
  }

  private static List<String> primaryKey(Table table) {
    return table.roots().getFirst().key();
  }
}
