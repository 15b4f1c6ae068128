package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import reprise.postgres.analysis.effects.Batch;
import reprise.postgres.analysis.effects.Batch.Cells;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;

/** Finds the {@link Batch} of a write that joins one list: VALUES, arrays or a JSON array. */
record BatchFinder(Command.Change change, Scope scope, Analysis analysis) {
  private static final Cells UNKNOWN = new Batch.InArray(RowReach.Value.UNKNOWN);

  /** {@code own} is true if the client's row count is that of this write. */
  Optional<Batch> find(boolean own) {
    if (change.from().size() != 1 || scope.sources.size() != 2) {
      return Optional.empty();
    }
    Source target = scope.sources.getFirst();
    Source list = scope.sources.getLast();
    var keys = new ArrayList<Batch.Key>();
    for (Source.Constraint it : target.constraints) {
      Term value = it.values().getFirst();
      while (value.expr() instanceof Expr.Cast && value.operands().size() == 1) {
        value = value.operands().getFirst();
      }
      if (it.operator().equals("=")
          && it.values().size() == 1
          && value.sources() == list.bit
          && value.expr() instanceof Expr.Name(List<String> name, _)
          && !name.isEmpty()) {
        KeyValues.Family family =
            target.columns().stream()
                .filter(column -> column.name().equals(it.column()))
                .flatMap(column -> KeyValues.Family.of(column).stream())
                .findFirst()
                .orElse(null);
        keys.add(
            new Batch.Key(
                cells(change.from().getFirst(), name.getLast(), change.with().queries()), family));
      }
    }
    boolean counts = own && new Proofs(scope, List.of(), List.of(target)).isOneRow();
    return Optional.of(new Batch(keys, counts))
        .filter(_ -> keys.stream().anyMatch(it -> !it.cells().equals(UNKNOWN)));
  }

  private Cells cells(From item, String column, List<Command.NamedQuery> with) {
    return switch (item) {
      case From.Derived it -> cells(it.query(), it.alias().columns().indexOf(column), column, with);
      case From.Functions it -> cells(it, column);
      case From.Relation it when it.schema().isEmpty() && it.alias().columns().isEmpty() ->
          IntStream.range(0, with.size())
              .filter(i -> with.get(i).alias().name().equals(it.name()))
              .mapToObj(
                  i ->
                      cells(
                          with.get(i).query(),
                          with.get(i).alias().columns().indexOf(column),
                          column,
                          with.subList(0, i)))
              .findFirst()
              .orElse(UNKNOWN);
      default -> UNKNOWN;
    };
  }

  /** {@code place} is negative if no alias gives the column its name. */
  private Cells cells(Command rows, int place, String column, List<Command.NamedQuery> with) {
    if (!(rows instanceof Command.Query query) || !query.with().queries().isEmpty()) {
      return UNKNOWN;
    }
    if (query.body() instanceof Command.Values(var all)) {
      int index =
          place < 0 && column.matches("column\\d{1,4}")
              ? Integer.parseInt(column.substring(6)) - 1
              : place;
      return index >= 0 && all.stream().allMatch(it -> index < Insertion.placed(it))
          ? new Batch.Listed(all.stream().map(it -> value(it.get(index))).toList())
          : UNKNOWN;
    }
    if (!(query.body() instanceof Command.Select select) || select.from().size() > 1) {
      return UNKNOWN;
    }
    List<Expr> values = select.targets().stream().map(Command.Target::value).toList();
    var names = new ColumnNames();
    int index =
        place >= 0
            ? place
            : select.targets().stream()
                .map(it -> it.label().isEmpty() ? names.of(it.value()) : it.label())
                .toList()
                .indexOf(column);
    Expr shown = index >= 0 && index < Insertion.placed(values) ? uncast(values.get(index)) : null;
    if (select.from().isEmpty()) {
      return shown instanceof Expr.Call call ? results(call).getFirst() : UNKNOWN;
    }
    // A function in the select list may give several rows for each.
    if (!values.stream().allMatch(it -> uncast(it) instanceof Expr.Name) || select.groupingSets()) {
      return UNKNOWN;
    }
    if (shown instanceof Expr.Name name) {
      return cells(select.from().getFirst(), name.parts().getLast(), with);
    }
    return index < 0 ? cells(select.from().getFirst(), column, with) : UNKNOWN;
  }

  private Cells cells(From.Functions item, String column) {
    if (item.calls().size() == 1
        && item.calls().getFirst() instanceof Expr.Call call
        && call.name().matches("jsonb?_(to|populate)_recordset")
        && call.arguments().size() == (call.name().contains("_to_") ? 1 : 2)
        && (call.name().contains("_to_") || item.alias().columns().isEmpty())) {
      return value(call.arguments().getLast()) instanceof RowReach.Parameter(int index, _)
          ? new Batch.InJson(index, column)
          : UNKNOWN;
    }
    var all = new ArrayList<Cells>();
    for (Expr it : item.calls()) {
      all.addAll(it instanceof Expr.Call call ? results(call) : List.of(UNKNOWN));
    }
    List<String> names = item.alias().columns();
    if (item.numbered() && names.size() == all.size() + 1 && names.getLast().equals(column)) {
      return new Batch.Distinct();
    }
    int place =
        names.isEmpty() && (all.size() == 1 || column.equals("key")) ? 0 : names.indexOf(column);
    boolean placed = place >= 0 && place < all.size() && !all.subList(0, place).contains(UNKNOWN);
    return placed && !(names.isEmpty() && column.equals("value")) ? all.get(place) : UNKNOWN;
  }

  /** One for each of its columns, up to the first that is not known. */
  private List<Cells> results(Expr.Call call) {
    if (!analysis.schema.routines(call.name()).isEmpty() || call.arguments().isEmpty()) {
      return List.of(UNKNOWN);
    }
    return switch (call.name()) {
      case "generate_series",
          "generate_subscripts",
          "jsonb_each",
          "jsonb_each_text",
          "jsonb_object_keys" ->
          List.of(new Batch.Distinct());
      case "unnest" -> call.arguments().stream().map(this::elements).toList();
      default -> List.of(UNKNOWN);
    };
  }

  private Cells elements(Expr array) {
    return uncast(array) instanceof Expr.Operator(String symbol, List<Expr> items)
            && symbol.equals("array")
        ? new Batch.Listed(items.stream().map(this::value).toList())
        : new Batch.InArray(value(array));
  }

  private RowReach.Value value(Expr cell) {
    return switch (uncast(cell)) {
      case Expr.Parameter(int number) when !scope.context.nested() ->
          analysis.effects.parameter(number);
      case Expr.Constant(String source) -> new RowReach.Literal(source);
      default -> RowReach.Value.UNKNOWN;
    };
  }

  private static Expr uncast(Expr value) {
    return value instanceof Expr.Cast cast ? uncast(cast.operand()) : value;
  }
}
