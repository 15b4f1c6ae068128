package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.TableRoutines;
import reprise.postgres.changes.logical.LargeChanges;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowObstacle;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Verb;

/** Finds the objects that row changes touch. */
public final class RowObjects {
  private static final int MAX_KEYS = 1000;

  private record Group(Table table, Effects.Mode mode) {}

  private final Schema schema;
  private final RowKeys keys;
  private final Map<String, Table> byQualifiedName = new HashMap<>();
  private final SurvivingRows noSurvivors;
  private final Set<String> writing;

  public RowObjects(Schema schema, RowKeys keys) {
    this.schema = schema;
    this.keys = keys;
    schema.tables.values().stream()
        .distinct()
        .forEach(table -> table.parts.forEach(it -> byQualifiedName.put(it.qualified(), table)));
    noSurvivors = SurvivingRows.none(schema);
    writing = TableRoutines.writingTables(schema);
  }

  /** Why such a change cannot be made again exactly. */
  Optional<RowObstacle> obstacle(String table, RowChange.Kind kind) {
    Optional<RowObstacle> obstacle = keys.obstacle(table, kind);
    if (obstacle.isPresent()) {
      return obstacle;
    }
    if (writing.contains(table)) {
      return Optional.of(RowObstacle.Kind.WRITING_INDEX.on(table));
    }
    return byQualifiedName.containsKey(table)
        ? Optional.empty()
        : Optional.of(RowObstacle.Kind.NOT_IN_BASE.on(table));
  }

  /** The same for a whole transaction's changes, which may truncate. */
  public Optional<RowObstacle> obstacleToApplying(List<RowChange> changes) {
    return changes.stream()
        .flatMap(it -> it.truncated().stream())
        .filter(
            it ->
                !byQualifiedName.containsKey(it)
                    || (keys.redefined().containsKey(it) && !keys.tables().containsKey(it)))
        .map(RowObstacle.Kind.TRUNCATED_OTHER_DEFINITION::on)
        .findFirst()
        .or(
            () ->
                changes.stream()
                    .filter(it -> it.kind() != RowChange.Kind.TRUNCATE)
                    .flatMap(it -> obstacle(it.table(), it.kind()).stream())
                    .findFirst());
  }

  private static List<RowChange> toRows(List<RowChange> changes) {
    return changes.stream().anyMatch(it -> it.kind() == RowChange.Kind.TRUNCATE)
        ? changes.stream().filter(it -> it.kind() != RowChange.Kind.TRUNCATE).toList()
        : changes;
  }

  /**
   * That of making changes with no obstacle, with triggers and foreign keys off.
   *
   * @param replaced the qualified names of the relations that it changes as a whole
   */
  public Footprint footprint(List<RowChange> all, Set<String> replaced, Exchange call) {
    List<RowChange> changes = toRows(all);
    var groups = new LinkedHashMap<Group, List<List<RowReach.Value>>>();
    for (RowChange change : changes) {
      Table table = table(change.table());
      List<RowReach.Value> after = key(table, change.after());
      List<RowReach.Value> before = key(table, keys.before(change));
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
    changes.stream()
        .flatMap(it -> it.after().values().stream())
        .filter(Objects::nonNull)
        .forEach(effects.times::noteText);
    groups.forEach((group, rows) -> effects.accesses.add(access(group, rows)));
    effects.accesses.forEach(it -> effects.selections.put(it, Selection.WRITTEN));
    replaced.stream()
        .flatMap(it -> Stream.ofNullable(byQualifiedName.get(it)))
        .distinct()
        .forEach(
            it ->
                effects.accesses.add(
                    new Effects.Access(
                        it, Effects.Mode.DELETE, RowReach.ANY, 0, 0, Table.ALL, false)));
    effects.locking.exclusive = !replaced.isEmpty();
    effects.locking.keepsDefinitions = true;
    return new Footprint(
        schema,
        effects,
        call,
        effects.locking.exclusive || all instanceof LargeChanges
            ? new WritingTransaction(noSurvivors, 0, true, List.of())
            : WritingTransaction.of(noSurvivors, changes));
  }

  Table table(String qualified) {
    return Objects.requireNonNull(byQualifiedName.get(qualified));
  }

  private boolean keepsKey(Table table, RowChange update) {
    Map<String, @Nullable String> before = keys.before(update);
    return table.hasPrimaryKey()
        && before.keySet().containsAll(table.all(Catalog.Relation::key))
        && before.equals(keys.after(update));
  }

  private Effects.Access access(Group group, List<List<RowReach.Value>> rows) {
    Table table = group.table;
    long identity = Table.EXISTENCE | table.keyMask();
    return new Effects.Access(
        table,
        group.mode,
        rows.size() > MAX_KEYS ? RowReach.ANY : new RowReach.Keys(rows),
        table.hasPrimaryKey() ? identity | table.uniqueMask() : Table.ALL,
        0,
        group.mode == Effects.Mode.UPDATE ? ~identity : Table.ALL,
        false);
  }

  private static void add(
      Map<Group, List<List<RowReach.Value>>> groups, Group group, List<RowReach.Value> key) {
    List<List<RowReach.Value>> rows = groups.computeIfAbsent(group, _ -> new ArrayList<>());
    if (rows.size() <= MAX_KEYS) {
      rows.add(key);
    }
  }

  private static List<RowReach.Value> key(Table table, Map<String, @Nullable String> row) {
    return table.key().stream().map(column -> literal(row.get(column.name()))).toList();
  }

  static RowReach.Value literal(@Nullable String value) {
    return value == null
        ? RowReach.Value.UNKNOWN
        : new RowReach.Literal("'" + value.replace("'", "''") + "'");
  }
}
