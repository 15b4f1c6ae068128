package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;
import reprise.postgres.sql.text.NewLargeObject;
import reprise.postgres.sql.text.Tokens;

/**
 * Where a statement shows the OIDs of the large objects that it makes, each as a whole value.
 *
 * @param places those of a query's one row, in the order of their calls
 * @param columns those that a write names
 * @param positions those among all the columns of {@code target}, if an INSERT names none
 */
public record MadeObjects(
    List<Integer> places, List<String> columns, String target, List<Integer> positions) {
  public static final MadeObjects UNSEEN = new MadeObjects(List.of(), List.of(), "", List.of());

  /** A cast to these keeps an OID's digits. */
  private static final Set<String> ID_TYPES =
      Tokens.words("oid lo bigint int8 int integer int4 text varchar");

  private record Cell(String name, Expr value) {}

  public static MadeObjects of(Command own) {
    return switch (own) {
      case Command.Query query ->
          new MadeObjects(placesIn(query, List.of(), true), List.of(), "", List.of());
      case Command.Insert insert -> ofInsert(insert);
      case Command.Change change when change.kind() == Command.Change.Kind.UPDATE ->
          ofColumns(
              change.assignments().stream()
                  .filter(it -> it.columns().size() == 1 && !it.partial() && makes(it.value()))
                  .map(it -> it.columns().getFirst())
                  .toList());
      default -> UNSEEN;
    };
  }

  public boolean isStored() {
    return count() > 0;
  }

  /** How many columns get one. */
  public int count() {
    return columns.size() + positions.size();
  }

  public boolean isStoredIn(Catalog.Column column, Table table) {
    return columns.contains(column.name())
        || positions.contains(table.columnsOf(target).indexOf(column.name()));
  }

  private static MadeObjects ofColumns(List<String> columns) {
    return new MadeObjects(List.of(), columns, "", List.of());
  }

  private static MadeObjects ofInsert(Command.Insert insert) {
    if (!(insert.rows() instanceof Command.Query query)) {
      return UNSEEN;
    }
    List<Integer> places =
        query.body() instanceof Command.Values(var rows)
            ? rows.stream().flatMap(row -> placesIn(row).stream()).distinct().toList()
            : placesIn(query, insert.with().queries(), false);
    return insert.columns().isEmpty()
        ? new MadeObjects(List.of(), List.of(), insert.target().name(), places)
        : ofColumns(
            places.stream()
                .filter(it -> it < insert.columns().size())
                .map(insert.columns()::get)
                .toList());
  }

  /** The order of several calls is known only in the client's own select list. */
  private static List<Integer> placesIn(
      Command.Query query, List<Command.NamedQuery> with, boolean own) {
    List<Integer> places = placesIn(row(query, with).stream().map(Cell::value).toList());
    boolean direct = !(query.body() instanceof Command.Select it) || it.from().isEmpty();
    return places.size() == 1 || (own && direct) ? places : List.of();
  }

  /** The first place of each call, up to any star. */
  private static List<Integer> placesIn(List<Expr> row) {
    Set<Expr> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return IntStream.range(0, row.size())
        .takeWhile(i -> !Expr.spreads(row.get(i)))
        .filter(i -> makes(row.get(i)) && seen.add(uncast(row.get(i))))
        .boxed()
        .toList();
  }

  /** The cells of a query that computes one row once. None for any other. */
  private static List<Cell> row(Command command, List<Command.NamedQuery> outer) {
    if (!(command instanceof Command.Query query)
        || query.with().recursive()
        || !query.order().isEmpty()
        || !query.limits().isEmpty()) {
      return List.of();
    }
    var with = Stream.concat(outer.stream(), query.with().queries().stream()).toList();
    if (query.body() instanceof Command.Values(var rows) && rows.size() == 1) {
      return IntStream.range(0, rows.getFirst().size())
          .mapToObj(i -> new Cell("column" + (i + 1), rows.getFirst().get(i)))
          .toList();
    }
    if (!(query.body() instanceof Command.Select select)
        || select.from().size() > 1
        || !select.into().isEmpty()) {
      return List.of();
    }
    List<Cell> source = select.from().isEmpty() ? List.of() : row(select.from().getFirst(), with);
    var cells = new ArrayList<Cell>();
    for (Command.Target target : select.targets()) {
      Expr value = uncast(target.value());
      if (value instanceof Expr.Name name && name.star()) {
        cells.addAll(source);
        continue;
      }
      Cell cell =
          switch (value) {
            case Expr.Name(List<String> parts, _) ->
                source.stream()
                    .filter(it -> it.name.equals(parts.getLast()))
                    .findFirst()
                    .orElse(new Cell("", value));
            case Expr.Call call -> new Cell(call.name(), value);
            case Expr.Subquery it when it.kind() == Expr.Subquery.Kind.ONE_VALUE ->
                row(it.query(), with).stream().findFirst().orElse(new Cell("", value));
            default -> new Cell("", value);
          };
      cells.add(target.label().isEmpty() ? cell : new Cell(target.label(), cell.value));
    }
    return source.isEmpty() && !select.from().isEmpty() ? List.of() : cells;
  }

  private static List<Cell> row(From item, List<Command.NamedQuery> with) {
    return switch (item) {
      case From.Functions it
          when it.calls().size() == 1
              && it.calls().getFirst() instanceof Expr.Call call
              && makes(call) -> {
        String name = it.alias().name().isEmpty() ? call.name() : it.alias().name();
        yield renamed(List.of(new Cell(name, call)), it.alias());
      }
      case From.Derived it -> renamed(row(it.query(), with), it.alias());
      case From.Relation it when it.schema().isEmpty() -> {
        int index = with.stream().map(each -> each.alias().name()).toList().lastIndexOf(it.name());
        yield index < 0
            ? List.of()
            : renamed(
                renamed(
                    row(with.get(index).query(), with.subList(0, index)), with.get(index).alias()),
                it.alias());
      }
      default -> List.of();
    };
  }

  private static List<Cell> renamed(List<Cell> cells, From.Alias alias) {
    List<String> names = alias.columns();
    return IntStream.range(0, cells.size())
        .mapToObj(i -> i < names.size() ? new Cell(names.get(i), cells.get(i).value) : cells.get(i))
        .toList();
  }

  private static boolean makes(Expr value) {
    return uncast(value) instanceof Expr.Call call
        && NewLargeObject.FUNCTIONS.contains(call.name());
  }

  private static Expr uncast(Expr value) {
    return value instanceof Expr.Cast cast && cast.isPlain() && ID_TYPES.contains(cast.type())
        ? uncast(cast.operand())
        : value;
  }
}
