package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.Database;

/**
 * The rows that a capture wrote and that are still there at its end. They hold generated values
 * which neither a probe nor a RETURNING showed. A table is read only once a statement needs it.
 */
public final class Survivors {
  private static final int MAX_ROWS = 2_000_000;
  private static final Row AMBIGUOUS = new Row("", Map.of());

  /** {@code command} tells apart the statements of the transaction that wrote it. */
  private record Row(String command, Map<String, String> values) {}

  private record Stored(Map<Long, List<Row>> byXid, Map<Long, Row> byKey) {}

  private final Schema schema;
  private final @Nullable Database last;
  private final long lowestXid;
  private final Supplier<Set<String>> statements;
  private final Map<String, Stored> tables = new HashMap<>();

  /** Set if {@link #last} is later than the capture: only older writers' rows are as they were. */
  private OptionalLong writtenBefore = OptionalLong.empty();

  /** By table, the columns that some statement set itself, and whether any deleted rows. */
  private @Nullable Map<String, Long> overwritten;

  /**
   * @param last sees the capture's last snapshot. Without it, no row is found.
   * @param statements gives the text of every statement in the capture
   */
  public Survivors(
      Schema schema, @Nullable Database last, long lowestXid, Supplier<Set<String>> statements) {
    this.schema = schema;
    this.last = last;
    this.lowestXid = lowestXid;
    this.statements = statements;
  }

  /**
   * Reads from a later snapshot, where rows that have changed since the capture's end are missing.
   * All transactions below {@code xid} had ended by then.
   */
  public Survivors onlyWrittenBefore(long xid) {
    writtenBefore = OptionalLong.of(xid);
    return this;
  }

  /** A sequence's values in a transaction's rows, between a draw's bounds, in their order. */
  List<String> drawn(Table table, String column, long xid, Exchange.Draw draw) {
    List<String> found =
        stored(table).byXid.getOrDefault(xid & 0xFFFFFFFFL, List.of()).stream()
            .map(row -> row.values.getOrDefault(column, ""))
            .filter(value -> value.matches("-?[0-9]{1,18}"))
            .mapToLong(Long::parseLong)
            .filter(value -> value > draw.before() && value <= draw.last())
            .sorted()
            .mapToObj(Long::toString)
            .toList();
    return found.size() == draw.count() ? found : List.of();
  }

  /** A column's values in the rows with these keys. Only keys that may recur need rows to stay. */
  List<String> byKey(Table table, String column, List<Touch> rows, boolean keysRecur) {
    long mask = table.mask(List.of(column)) | table.keyMask() | (keysRecur ? Table.EXISTENCE : 0);
    // Other keys can share a position, which shows only if no row is missing.
    boolean distinct = table.key().size() == 1 && KeyValues.canPlace(table.key().getFirst());
    if (rows.getFirst().isWholeTable()
        || (writtenBefore.isPresent() && !distinct)
        || (overwritten(table) & mask) != 0) {
      return List.of();
    }
    return complete(
        rows.stream().map(row -> stored(table).byKey.getOrDefault(row.low(), AMBIGUOUS)).toList(),
        column);
  }

  /** A column's values in all that a transaction added to a table which is only added to. */
  List<String> byTransaction(Table table, String column, long xid) {
    if ((overwritten(table) & (table.mask(List.of(column)) | Table.EXISTENCE)) != 0
        || isUpdated(table)
        || writtenBefore.isPresent()) {
      return List.of();
    }
    List<Row> rows = stored(table).byXid.getOrDefault(xid & 0xFFFFFFFFL, List.of());
    boolean ordered =
        !serials(table).isEmpty()
            || rows.stream().map(Row::command).distinct().count() == rows.size();
    return ordered ? complete(rows, column) : List.of();
  }

  private static List<String> complete(List<Row> rows, String column) {
    List<String> values = rows.stream().map(row -> row.values.getOrDefault(column, "")).toList();
    return values.contains("") ? List.of() : values;
  }

  private synchronized Stored stored(Table table) {
    return tables.computeIfAbsent(table.name, _ -> read(table));
  }

  private Stored read(Table table) {
    var stored = new Stored(new HashMap<>(), new HashMap<>());
    Catalog.Relation root = table.root().orElse(null);
    if (last == null
        || root == null
        || last.text("SELECT to_regclass(?)", root.qualified()).isEmpty()) {
      return stored;
    }
    List<String> columns =
        root.columns().stream()
            .filter(
                c ->
                    table.key().contains(c)
                        || serials(table).contains(c.name())
                        || schema.isVolatile(c.fill()))
            .map(Catalog.Column::name)
            .toList();
    List<List<String>> rows =
        last.rows(
            "SELECT xmin, cmin%s FROM %s r WHERE age(xmin) <= age(?::text::xid) ORDER BY cmin::text::int%s LIMIT %d"
                .formatted(
                    list(columns, "r.%s::text"),
                    root.qualified(),
                    list(serials(table), "r.%s"),
                    MAX_ROWS),
            lowestXid & 0xFFFFFFFFL);
    for (List<String> cells : rows.size() < MAX_ROWS ? rows : List.<List<String>>of()) {
      if (isLater(Long.parseLong(cells.get(0)))) {
        continue;
      }
      var row = new Row(cells.get(1), new HashMap<>());
      for (int i = 0; i < columns.size(); i++) {
        row.values.put(columns.get(i), cells.get(i + 2));
      }
      stored.byXid.computeIfAbsent(Long.parseLong(cells.get(0)), _ -> new ArrayList<>(1)).add(row);
      KeyValues.position(
              table.key(),
              (family, i) ->
                  KeyValues.ofText(family, row.values.getOrDefault(table.key().get(i).name(), "")))
          .ifPresent(position -> stored.byKey.merge(position, row, (_, _) -> AMBIGUOUS));
    }
    return stored;
  }

  /** A row holds only the low 32 bits of its writer's ID, which wrap around. */
  private boolean isLater(long xmin) {
    return writtenBefore.isPresent() && (int) (xmin - writtenBefore.getAsLong()) >= 0;
  }

  private static String list(List<String> columns, String form) {
    return columns.stream()
        .map(column -> ", " + form.replace("%s", Database.quote(column)))
        .collect(Collectors.joining());
  }

  private static List<String> serials(Table table) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(column -> !Writes.sequenceOf(column.fill()).isEmpty())
        .map(Catalog.Column::name)
        .toList();
  }

  private boolean isUpdated(Table table) {
    return changes().containsKey(table.name + "#updated");
  }

  private long overwritten(Table table) {
    return changes().containsKey(Touch.EVERY_TABLE)
        ? Table.ALL
        : changes().getOrDefault(table.name, 0L);
  }

  private synchronized Map<String, Long> changes() {
    if (overwritten == null) {
      overwritten = new HashMap<>();
      for (String statement : statements.get()) {
        note(schema.effects(statement), overwritten);
      }
    }
    return overwritten;
  }

  private void note(Effects effects, Map<String, Long> changes) {
    if (effects.isObscure()) {
      changes.put(Touch.EVERY_TABLE, Table.ALL);
    }
    for (Effects.Access access : effects.accesses) {
      Table table = access.table();
      long mask =
          switch (access.mode()) {
            case UPDATE -> access.changes();
            case DELETE -> Table.EXISTENCE;
            case INSERT ->
                table.maskWhere(
                    column ->
                        schema.isVolatile(column.fill())
                            && !effects.generated.contains(
                                new Effects.Generated(table, column.name(), "")));
            case READ, SHARE, LOCK -> 0;
          };
      changes.merge(table.name, mask, (a, b) -> a | b);
      if (access.mode() == Effects.Mode.UPDATE) {
        changes.put(table.name + "#updated", mask);
      }
    }
  }
}
