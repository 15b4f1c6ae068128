package reprise.postgres.changes.logical;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.connection.Database;

/**
 * The tables whose changes are decoded and can be made again, by their qualified names.
 *
 * @param views the materialized ones, whose refreshes are decoded too and cannot be made again
 * @param redefined those that were made, dropped or given another key, each with its weaker key
 */
public record RowKeys(Map<String, Key> tables, Set<String> views, Map<String, Key> redefined) {
  static final RowKeys NONE = new RowKeys(Map.of(), Set.of(), Map.of());

  /** Captures before version 8 list only the tables. */
  public RowKeys {
    views = Objects.requireNonNullElse(views, Set.of());
    redefined = Objects.requireNonNullElse(redefined, Map.of());
  }

  /**
   * What tells a table's rows apart in its changes.
   *
   * @param columns none if an update or a delete does not say which row it is of
   * @param unique false if they are all its columns, so that equal rows cannot be told apart
   */
  public record Key(List<String> columns, boolean unique) {}

  public static RowKeys read(Database database) {
    String json = database.text(Database.script(RowKeys.class, "keys.sql"));
    return Json.MAPPER.readValue(json, RowKeys.class);
  }

  /** Those that both have alike. */
  RowKeys and(RowKeys later) {
    var both = new HashMap<>(tables);
    both.entrySet().retainAll(later.tables.entrySet());
    var all = new TreeSet<>(views);
    all.addAll(later.views);
    var others = new HashMap<>(tables);
    later.tables.forEach(
        (name, key) -> others.merge(name, key, (old, now) -> old.columns.isEmpty() ? old : now));
    others.keySet().removeAll(both.keySet());
    return new RowKeys(both, all, others);
  }

  /** For a database in which the schema changes are repeated too. */
  public RowKeys withRedefined() {
    var all = new HashMap<>(redefined);
    all.putAll(tables);
    return new RowKeys(all, views, Map.of());
  }

  /** For one that gets these of the redefined tables. */
  public RowKeys with(Set<String> made) {
    var all = new HashMap<>(redefined);
    all.keySet().retainAll(made);
    all.putAll(tables);
    return new RowKeys(all, views, redefined);
  }

  /** As {@link #withRedefined}, and as that database has them now. */
  public RowKeys asIn(Database database) {
    var all = new HashMap<>(withRedefined().tables);
    all.putAll(read(database).tables);
    return new RowKeys(all, views, Map.of());
  }

  /** Why such a change cannot be made again from its record. */
  public Optional<RowObstacle> obstacle(String table, RowChange.Kind kind) {
    Key key = tables.get(table);
    if (kind == RowChange.Kind.TRUNCATE) {
      return Optional.of(RowObstacle.Kind.TRUNCATED.on(table));
    }
    if (views.contains(table)) {
      return Optional.of(RowObstacle.Kind.REFRESHED.on(table));
    }
    if (key == null) {
      return Optional.of(RowObstacle.Kind.UNKNOWN_KEY.on(table));
    }
    return kind != RowChange.Kind.INSERT && key.columns.isEmpty()
        ? Optional.of(RowObstacle.Kind.NO_REPLICA_IDENTITY.on(table))
        : Optional.empty();
  }

  public boolean isUnique(String table) {
    Key key = tables.get(table);
    return key != null && key.unique;
  }

  /** The key of the row that a change found. */
  public Map<String, @Nullable String> before(RowChange change) {
    // With no unique key the old row is always given, and is empty if it is all nulls.
    boolean stays =
        change.kind() == RowChange.Kind.INSERT
            || (change.before().isEmpty() && isUnique(change.table()));
    return of(change.table(), stays ? change.after() : change.before());
  }

  /** The key of the row that a change left. */
  public Map<String, @Nullable String> after(RowChange change) {
    if (change.before().isEmpty()) {
      return of(change.table(), change.after());
    }
    var row = new HashMap<String, @Nullable String>(change.before());
    row.putAll(change.after());
    return of(change.table(), row);
  }

  /** The key of a row. */
  public Map<String, @Nullable String> of(String table, Map<String, @Nullable String> row) {
    var values = new LinkedHashMap<String, @Nullable String>();
    columns(table).forEach(column -> values.put(column, row.get(column)));
    return values;
  }

  /** Those of its key. */
  public List<String> columns(String table) {
    Key key = tables.get(table);
    return key == null ? List.of() : key.columns;
  }
}
