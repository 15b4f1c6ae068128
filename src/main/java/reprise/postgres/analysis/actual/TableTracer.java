package reprise.postgres.analysis.actual;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.catalog.Triggers;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.keys.Selection;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.raw.Snapshot;

/**
 * Makes a {@link TracedTable} of each table that a capture's row changes cover, with the lines and
 * look-ups that its common statements can use. Rows are read only once a statement needs them.
 */
public final class TableTracer {
  /** A table of the base is read if it is this small, or a few times the size of the changes. */
  private static final long SMALL_TABLE_BYTES = 256 << 20;

  private static final long TINY_TABLE_BYTES = 16 << 20;
  private static final int TABLE_BYTES_FOR_EACH_CHANGED = 8;

  /** The rows at a capture's start. */
  public interface Base {
    /** Whether it has a table's rows, and they are no larger than that. */
    boolean has(String table, long mostBytes);

    /** Gives those columns of each such row, in one array. False if it lacks a column. */
    boolean read(String table, List<String> columns, Consumer<@Nullable String[]> rows);
  }

  private final RowLog log;
  private final Base base;
  private final Once changes;
  private final Map<Table, TracedTable> tables = new LinkedHashMap<>();

  /** The columns whose old values may be asked for. */
  private final Map<Table, Set<Column>> followed = new HashMap<>();

  private TableTracer(RowLog log, Snapshot first, Base base) {
    this.log = log;
    this.base = base;
    changes = new Once(() -> takeChanges(first));
  }

  /** Must come before the first {@link Footprint} under the schema. */
  public static void apply(Schema schema, RowLog log, Snapshot first, Base base) {
    var tracing = new TableTracer(log, first, base);
    schema.tables.values().stream().distinct().forEach(it -> tracing.add(schema, it));
    tracing.serve(schema.common);
    tracing.followed.forEach(tracing::followOldValues);
  }

  /** Has all tables take the row changes. False if some could not be read. */
  boolean readChanges() {
    return changes.succeeded();
  }

  /** As {@link Base#read}, with the qualified name of each row's table. */
  boolean readBase(Table table, List<String> columns, BiConsumer<String, @Nullable String[]> rows) {
    return hasBase(table)
        && table.roots().stream()
            .map(Catalog.Relation::qualified)
            .allMatch(root -> base.read(root, columns, row -> rows.accept(root, row)));
  }

  /** Namesakes share one allowance, apart from those that are tiny. */
  boolean hasBase(Table table) {
    List<Catalog.Relation> roots = table.roots();
    long allowance = SMALL_TABLE_BYTES + TABLE_BYTES_FOR_EACH_CHANGED * log.mostBytes();
    long share = Math.max(TINY_TABLE_BYTES, allowance / roots.size());
    return roots.stream().allMatch(it -> base.has(it.qualified(), share));
  }

  private void add(Schema schema, Table table) {
    if (table.storesItsRows() && Mends.isDecoded(table, log.keys)) {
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
        traced.indexes.computeIfAbsent(lookup, _ -> new LookupIndex(this, lookup));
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
      traced.oldValues = new OldValues(this, table, key, List.copyOf(columns));
    }
  }

  private boolean takeChanges(Snapshot first) {
    var sinks = new HashMap<String, List<ChangeSink>>();
    tables
        .values()
        .forEach(traced -> traced.names.forEach(name -> sinks.put(name, traced.sinks())));
    sinks.values().removeIf(List::isEmpty);
    return BackwardScan.run(log, first, sinks);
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
