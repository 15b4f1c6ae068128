package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Exchange;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.RowKeys;
import reprise.postgres.text.Verb;

/** Finds the objects that row changes touch. */
public final class RowObjects {
  private static final int MAX_KEYS = 1000;

  private record Group(Table table, Effects.Mode mode) {}

  private final Schema schema;
  private final RowKeys keys;
  private final Map<String, Table> byQualifiedName = new HashMap<>();
  private final Survivors noSurvivors;

  public RowObjects(Schema schema, RowKeys keys) {
    this.schema = schema;
    this.keys = keys;
    schema.tables.values().stream()
        .distinct()
        .forEach(table -> table.parts.forEach(it -> byQualifiedName.put(it.qualified(), table)));
    noSurvivors = Survivors.none(schema);
  }

  /** Why these cannot be made again exactly, or empty. */
  public String obstacle(List<RowChange> changes) {
    for (RowChange change : changes) {
      String obstacle = keys.obstacle(change.table(), change.kind());
      if (!obstacle.isEmpty()) {
        return obstacle;
      }
      if (!byQualifiedName.containsKey(change.table())) {
        return "wrote to " + change.table() + ", which the base lacks";
      }
    }
    return "";
  }

  /** That of making changes with no obstacle, with triggers and foreign keys off. */
  public Footprint footprint(List<RowChange> changes, Exchange call) {
    var groups = new LinkedHashMap<Group, List<List<Rows.Value>>>();
    for (RowChange change : changes) {
      Table table = table(change);
      List<Rows.Value> after = key(table, change.after());
      List<Rows.Value> before = key(table, keys.before(change));
      boolean stays = change.kind() == RowChange.Kind.UPDATE && keepsKey(table, change);
      if (change.kind() != RowChange.Kind.INSERT) {
        add(groups, new Group(table, stays ? Effects.Mode.UPDATE : Effects.Mode.DELETE), before);
      }
      if (change.kind() != RowChange.Kind.DELETE && !stays) {
        add(groups, new Group(table, Effects.Mode.INSERT), after);
      }
    }
    var effects = new Effects();
    effects.verb = Verb.DATA;
    groups.forEach((group, rows) -> effects.accesses.add(access(group, rows)));
    effects.accesses.forEach(it -> effects.selections.put(it, Selection.WRITTEN));
    return new Footprint(schema, effects, call, Writer.of(noSurvivors, changes));
  }

  /** The tables in which the writer of such changes locked rows, also for its foreign keys. */
  public static Stream<String> lockedBy(Effects effects) {
    return Stream.concat(
        effects.rewrittenTables(),
        effects.accesses.stream()
            .flatMap(it -> it.table().all(Catalog.Relation::foreignKeys).stream())
            .map(Catalog.ForeignKey::parent));
  }

  public Table table(RowChange change) {
    return Objects.requireNonNull(byQualifiedName.get(change.table()));
  }

  private boolean keepsKey(Table table, RowChange update) {
    Map<String, @Nullable String> before = keys.before(update);
    return table.hasPrimaryKey()
        && before.keySet().containsAll(table.all(Catalog.Relation::key))
        && before.equals(keys.after(update));
  }

  private Effects.Access access(Group group, List<List<Rows.Value>> rows) {
    Table table = group.table;
    long identity = Table.EXISTENCE | table.keyMask();
    return new Effects.Access(
        table,
        group.mode,
        rows.size() > MAX_KEYS ? Rows.ANY : new Rows.Keys(rows),
        table.hasPrimaryKey() ? identity | table.uniqueMask() : Table.ALL,
        0,
        group.mode == Effects.Mode.UPDATE ? ~identity : Table.ALL,
        false);
  }

  private static void add(
      Map<Group, List<List<Rows.Value>>> groups, Group group, List<Rows.Value> key) {
    groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(key);
  }

  private static List<Rows.Value> key(Table table, Map<String, @Nullable String> row) {
    return table.key().stream().map(column -> literal(row.get(column.name()))).toList();
  }

  static Rows.Value literal(@Nullable String value) {
    return value == null
        ? Rows.Value.UNKNOWN
        : new Rows.Literal("'" + value.replace("'", "''") + "'");
  }
}
