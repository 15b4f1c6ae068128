package reprise.postgres.analysis.generated;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.SerializableFunction;
import reprise.model.SerializableSupplier;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.TwoPhaseCommits;

/**
 * The rows that a capture wrote and that are still there at its end. They hold generated values
 * which neither a probe nor a RETURNING showed. A table is loaded only once a statement needs it,
 * and never if its row changes were recorded: a bypassing write may have altered its rows.
 */
public final class SurvivingRows {
  private static final Pattern SETS_BACK = Pattern.compile("(?i)\\b(restart|setval)\\b");
  private static final String SET_BACK = "#set back";

  /** {@code command} tells apart the statements of the transaction that wrote it. */
  private record Row(String command, Map<String, String> values) {}

  /** Each row has its command, or by key its {@code xmin} there, and then the columns. */
  private record Stored(List<String> columns, StoredRows byXid, StoredRows byKey) {
    List<Row> writtenBy(long xid) {
      return byXid.withNumber(xid & 0xFFFFFFFFL).stream().map(it -> row(columns, it)).toList();
    }

    /** It has no values unless exactly one row has the key. */
    Row withKey(long key) {
      List<List<String>> found = byKey.withNumber(key);
      return found.size() == 1 ? row(columns, found.getFirst()) : new Row("", Map.of());
    }
  }

  /** What to read of a table that has generated values. */
  public record Wanted(String qualified, List<String> columns, boolean hasHeirs) {}

  final @Nullable RowIndex rowChanges;
  final FalseRuns falseRuns;
  public final TwoPhaseCommits twoPhase;

  private final Schema schema;
  private final SerializableFunction<Wanted, Stream<List<String>>> written;
  private final SerializableSupplier<Stream<String>> statements;
  private final Map<String, Stored> tables = new HashMap<>();

  /** By table, the columns that some statement set itself, and whether any deleted rows. */
  private @Nullable Map<String, Long> overwritten;

  /**
   * @param written gives a table's rows, each as its {@code xmin}, its {@code cmin} and the wanted
   *     columns. It gives all or none.
   * @param statements gives the text of every statement in the capture, some more than once
   * @param records gives all gateways' records
   * @param movers gives the window's commits for which the WAL shows a change to a sequence
   */
  public SurvivingRows(
      Schema schema,
      SerializableFunction<Wanted, Stream<List<String>>> written,
      SerializableSupplier<Stream<String>> statements,
      SerializableSupplier<Stream<Exchange>> records,
      SerializableSupplier<LongStream> movers,
      TwoPhaseCommits twoPhase,
      @Nullable RowIndex changes) {
    this.twoPhase = twoPhase;
    falseRuns = new FalseRuns(schema.catalog(), records, movers);
    this.rowChanges = changes;
    this.schema = schema;
    this.written = written;
    this.statements = statements;
  }

  /** One that knows no row. */
  public static SurvivingRows none(Schema schema) {
    return new SurvivingRows(
        schema,
        _ -> Stream.empty(),
        Stream::empty,
        Stream::empty,
        LongStream::empty,
        new TwoPhaseCommits(),
        null);
  }

  /** By qualified name, each table whose rows may be asked for. */
  public static Map<String, Wanted> wanted(Schema schema) {
    return wanted(schema, Set.of());
  }

  /** The same in a capture that has the row changes of these tables. */
  public static Map<String, Wanted> wanted(Schema schema, Set<String> decoded) {
    var all = new HashMap<String, Wanted>();
    schema.tables.values().stream()
        .distinct()
        .filter(table -> !isAmong(table, decoded))
        .forEach(table -> wanted(schema, table).ifPresent(it -> all.put(it.qualified, it)));
    return all;
  }

  /** A sequence's values in a transaction's rows, between a draw's bounds, in their order. */
  List<String> drawn(Table table, String column, long xid, Exchange.Draw draw) {
    List<String> found =
        stored(table).writtenBy(xid).stream()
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
    if (!rows.stream().allMatch(Touch::isRow) || (overwritten(table) & mask) != 0) {
      return List.of();
    }
    return complete(rows.stream().map(row -> stored(table).withKey(row.low())).toList(), column);
  }

  /**
   * A column's values in all that a transaction added to a table which is only added to.
   *
   * @param drawn tells the serial columns for which none of its rows was given a value
   */
  List<String> byTransaction(Table table, String column, long xid, Predicate<String> drawn) {
    if ((overwritten(table) & (table.mask(List.of(column)) | Table.EXISTENCE)) != 0
        || isUpdated(table)) {
      return List.of();
    }
    Comparator<Row> order = Comparator.comparingLong(row -> number(row.command));
    List<String> rising =
        serials(table).stream().filter(drawn.and(it -> rises(table, it))).toList();
    for (String serial : rising) {
      order = order.thenComparingLong(row -> number(row.values.getOrDefault(serial, "")));
    }
    List<Row> rows = stored(table).writtenBy(xid).stream().sorted(order).toList();
    boolean ordered =
        !rising.isEmpty() || rows.stream().map(Row::command).distinct().count() == rows.size();
    return ordered ? complete(rows, column) : List.of();
  }

  private boolean rises(Table table, String serial) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(column -> column.name().equals(serial))
        .flatMap(column -> schema.sequences(ColumnFills.sequenceOf(column.fill())).stream())
        .allMatch(sequence -> sequence.increment() > 0);
  }

  /** Anything but a whole number comes last. */
  private static long number(String text) {
    try {
      return text.isEmpty() ? Long.MAX_VALUE : Long.parseLong(text);
    } catch (NumberFormatException other) {
      return Long.MAX_VALUE;
    }
  }

  private static List<String> complete(List<Row> rows, String column) {
    List<String> values = rows.stream().map(row -> row.values.getOrDefault(column, "")).toList();
    return values.contains("") ? List.of() : values;
  }

  private synchronized Stored stored(Table table) {
    return tables.computeIfAbsent(table.name, _ -> read(table));
  }

  private boolean hasRowChanges(Table table) {
    return rowChanges != null && isAmong(table, rowChanges.keys.tables().keySet());
  }

  private static boolean isAmong(Table table, Set<String> decoded) {
    return table.parts.stream().anyMatch(it -> decoded.contains(it.qualified()));
  }

  private Stored read(Table table) {
    var byXid = new StoredRows();
    var byKey = new StoredRows();
    Wanted wanted = wanted(schema, table).orElse(null);
    if (wanted == null || hasRowChanges(table)) {
      return new Stored(List.of(), byXid, byKey);
    }
    written
        .apply(wanted)
        .forEach(
            found -> {
              List<String> cells = found.subList(1, found.size());
              Row row = row(wanted.columns, cells);
              byXid.add(Long.parseLong(found.getFirst()), cells);
              Touch place =
                  table
                      .layout()
                      .prefix(
                          table.name,
                          (family, i) ->
                              KeyValues.ofText(
                                  family, row.values.getOrDefault(table.key().get(i).name(), "")));
              if (place.isRow()) {
                var withWriter = new ArrayList<>(found);
                withWriter.remove(1);
                byKey.add(place.low(), withWriter);
              }
            });
    return new Stored(wanted.columns, byXid, byKey);
  }

  private static Row row(List<String> columns, List<String> cells) {
    var row = new Row(cells.getFirst(), new HashMap<>());
    for (int i = 0; i < columns.size(); i++) {
      row.values.put(columns.get(i), cells.get(i + 1));
    }
    return row;
  }

  private static Optional<Wanted> wanted(Schema schema, Table table) {
    Catalog.Relation root = table.root().orElse(null);
    if (root == null || !table.parts.stream().allMatch(it -> it.kind().matches("[rp]"))) {
      return Optional.empty();
    }
    List<String> serials = serials(table);
    Predicate<Catalog.Column> generated =
        column -> serials.contains(column.name()) || schema.isVolatile(column.fill());
    List<String> columns =
        root.columns().stream()
            .filter(generated.or(table.key()::contains))
            .map(Catalog.Column::name)
            .toList();
    return root.columns().stream().noneMatch(generated)
        ? Optional.empty()
        : Optional.of(
            new Wanted(
                root.qualified(), columns, root.kind().equals("r") && table.parts.size() > 1));
  }

  private static List<String> serials(Table table) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(column -> !ColumnFills.sequenceOf(column.fill()).isEmpty())
        .map(Catalog.Column::name)
        .toList();
  }

  /** Whether that transaction wrote the rows that have these keys at the end. */
  boolean areFrom(Table table, List<Touch> rows, long xid) {
    String xmin = Long.toString(xid & 0xFFFFFFFFL);
    return rows.stream()
        .allMatch(row -> row.isRow() && stored(table).withKey(row.low()).command.equals(xmin));
  }

  /** Whether the capture may have set a sequence back, or given a row a key that one gives too. */
  boolean mayDrawKeysAgain(Table table) {
    return changes().containsKey(SET_BACK) || changes().containsKey(table.name + "#keyed");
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
      var found = new HashMap<String, Long>();
      statements.get().forEach(statement -> note(schema.effects(statement), found));
      overwritten = found;
    }
    return overwritten;
  }

  private void note(Effects effects, Map<String, Long> changes) {
    if (effects.isObscure()) {
      changes.put(Touch.EVERY_TABLE, Table.ALL);
    }
    if (SETS_BACK.matcher(effects.command.text()).find()
        || effects.routines().stream().anyMatch(it -> SETS_BACK.matcher(it.body()).find())) {
      changes.put(SET_BACK, Table.ALL);
    }
    for (Effects.Generated given : effects.generation.given) {
      Table table = given.table();
      if (table != null && (table.mask(List.of(given.column())) & table.keyMask()) != 0) {
        changes.put(table.name + "#keyed", Table.ALL);
      }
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
                            && !effects.generation.values.contains(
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
