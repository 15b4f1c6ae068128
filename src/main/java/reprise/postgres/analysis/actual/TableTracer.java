package reprise.postgres.analysis.actual;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  private final RowLog log;
  private final TracedRows rows;
  private final Map<Table, TracedTable> tables = new LinkedHashMap<>();

  /** The columns whose old values may be asked for. */
  private final Map<Table, Set<Column>> followed = new HashMap<>();

  private TableTracer(RowLog log, Snapshot first, TracedRows.Base base) {
    this.log = log;
    rows = new TracedRows(log, first, base, tables.values());
  }

  /** Must come before the first footprint under the schema. */
  public static void apply(Schema schema, RowLog log, Snapshot first, TracedRows.Base base) {
    var tracing = new TableTracer(log, first, base);
    schema.tables.values().stream().distinct().forEach(it -> tracing.add(schema, it));
    tracing.serve(schema.common);
    tracing.followed.forEach(tracing::followOldValues);
  }

  private void add(Schema schema, Table table) {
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
    }
  }

  /** A table that is seldom written or locked needs no narrow reads. */
  private void serve(List<Effects> common) {
    var written = new HashSet<>(log.oftenChanged());
    common.stream()
        .flatMap(it -> it.accesses.stream())
        .filter(it -> it.mode() == Effects.Mode.LOCK || it.changes() != 0)
        .map(Effects.Access::table)
        .distinct()
        .forEach(it -> written.addAll(it.qualifiedNames()));
    var choices = new HashMap<Table, ValueLines>();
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
    choices.forEach(
        (table, lines) -> {
          TracedTable traced = Objects.requireNonNull(table.traced);
          traced.lines.addAll(lines.choose());
          traced.lines.forEach(it -> follow(table, it.layout().columns()));
          table.contestedKeys().forEach(it -> follow(table, it.columns()));
        });
  }

  private void prepare(Selection.Choice choice) {
    if (choice instanceof Selection.LookedUp(var lookup, var keys)) {
      keys.forEach(this::prepare);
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
