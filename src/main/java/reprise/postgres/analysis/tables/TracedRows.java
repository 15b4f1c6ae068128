package reprise.postgres.analysis.tables;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.raw.Snapshot;

/** Reads the base and the row changes for the {@link TracedTable}s, once a statement needs them. */
public final class TracedRows {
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

  private final Snapshot first;
  private final Base base;
  private final Map<Table, TracedTable> tables;
  private RowLog log;
  private Once changes = new Once(this::takeChanges);
  private boolean unreadable;

  /** {@code tables} may change only ahead of an {@link #extend}. */
  public TracedRows(RowLog log, Snapshot first, Base base, Map<Table, TracedTable> tables) {
    this.log = log;
    this.first = first;
    this.base = base;
    this.tables = tables;
  }

  /** Takes the row changes so far. Nothing may be read meanwhile. */
  public void extend(RowLog longer) {
    log = longer;
    changes = new Once(this::takeChanges);
    for (TracedTable traced : tables.values()) {
      traced.sinks().forEach(it -> it.hasBase = it.hasBase || hasBase(it.table));
    }
  }

  /** Has all tables take the row changes. False if some could not be read. */
  boolean readChanges() {
    return changes.succeeded();
  }

  /** As {@link Base#read}, with the qualified name of each row's table. */
  boolean readBase(Table table, List<String> columns, BiConsumer<String, @Nullable String[]> rows) {
    return table.roots().stream()
        .map(Catalog.Relation::qualified)
        .allMatch(root -> base.read(root, columns, row -> rows.accept(root, row)));
  }

  /** Namesakes share one allowance, apart from those that are tiny. */
  private boolean hasBase(Table table) {
    List<Catalog.Relation> roots = table.roots();
    long allowance = SMALL_TABLE_BYTES + TABLE_BYTES_FOR_EACH_CHANGED * log.mostBytes();
    long share = Math.max(TINY_TABLE_BYTES, allowance / roots.size());
    return roots.stream().allMatch(it -> base.has(it.qualified(), share));
  }

  private boolean takeChanges() {
    var sinks = new HashMap<String, List<ChangeSink>>();
    tables
        .values()
        .forEach(traced -> traced.names.forEach(name -> sinks.put(name, traced.sinks())));
    sinks.values().removeIf(List::isEmpty);
    unreadable = unreadable || !ChangeScan.run(log, first, sinks);
    return !unreadable;
  }
}
