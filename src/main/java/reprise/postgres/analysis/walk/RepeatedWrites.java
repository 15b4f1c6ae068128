package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.RepeatedWrite;
import reprise.postgres.analysis.effects.RepeatedWrite.Kind;
import reprise.postgres.analysis.effects.RepeatedWrite.Value;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.walk.Scope.Mention;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;

/** Describes one write in the database's own code as {@link RepeatedWrite}s. */
final class RepeatedWrites {
  /** An item of SET, with the names that its value has. */
  private record Assigned(Command.Assignment item, Term value, List<Mention> names) {}

  private final Analysis analysis;
  private final Scope scope;
  private final List<Mention> mentions = new ArrayList<>();
  private final IdentityHashMap<Expr, List<Mention>> ofInserted = new IdentityHashMap<>();
  private final List<Assigned> assigned = new ArrayList<>();
  private final List<Mention> ofConditions = new ArrayList<>();
  private int taken;

  /** What the write equates some columns of its rows with. */
  private final Map<String, Expr> equated = new HashMap<>();

  /** Those of them that look the same in all runs that meet one row. */
  private final Map<String, Expr> pins = new HashMap<>();

  /** What an upsert's {@code excluded} row has. */
  private final Map<String, Value> proposed = new HashMap<>();

  RepeatedWrites(Analysis analysis, Scope scope) {
    this.analysis = analysis;
    this.scope = scope;
    scope.mentions = mentions;
  }

  /** These three each take all that has been followed since the last call of any. */
  void inserted(Expr value) {
    if (scope.context.nested()) {
      ofInserted.put(value, take());
    }
  }

  void conditions() {
    ofConditions.addAll(take());
  }

  void assigned(Command.Assignment item, Term value) {
    assigned.add(new Assigned(item, value, take()));
  }

  List<RepeatedWrite> of(Command.Change change, Source target, Table table) {
    if (!scope.context.nested()) {
      return List.of();
    }
    for (Source.Constraint it : target.constraints) {
      if (it.operator().equals("=")
          && it.values().size() == 1
          && (it.values().getFirst().sources() & scope.bits()) == 0) {
        equate(table, it.column(), written(it.values().getFirst()));
      }
    }
    boolean deletes = change.kind() == Command.Change.Kind.DELETE;
    return List.of(change(deletes ? Kind.DELETE : Kind.UPDATE, target, table, change.returning()));
  }

  List<RepeatedWrite> of(Insertion insertion, Source target) {
    var all = new ArrayList<RepeatedWrite>();
    Command.Insert insert = insertion.insert;
    for (List<Expr> row : scope.context.nested() ? rows(insertion) : List.<List<Expr>>of()) {
      all.add(insert(insertion, row));
      if (insert.onConflict() == Command.OnConflict.UPDATE) {
        all.add(change(Kind.UPDATE, target, insertion.table, insert.returning()));
      }
    }
    return all;
  }

  /** A value that cannot be placed is left out. */
  private static List<List<Expr>> rows(Insertion insertion) {
    if (!insertion.rows.isEmpty()) {
      return insertion.rows;
    }
    return List.of(
        insertion.insert.rows() instanceof Command.Query query
                && query.body() instanceof Command.Select select
            ? select.targets().stream().map(Command.Target::value).toList()
            : List.of());
  }

  private RepeatedWrite insert(Insertion insertion, List<Expr> row) {
    List<String> columns = insertion.columns;
    int placed = Math.min(Insertion.placed(row), columns.size());
    var given = new HashMap<String, Expr>();
    IntStream.range(0, placed).forEach(i -> given.put(columns.get(i), row.get(i)));
    Set<String> keys = sharedByKeys(insertion);
    boolean fails = insertion.insert.onConflict() == Command.OnConflict.FAIL;
    List<Mention> all = ofInserted.values().stream().flatMap(List::stream).toList();
    Table table = insertion.table;
    equated.clear();
    pins.clear();
    proposed.clear();
    given.forEach(
        (column, value) -> {
          if (keys.contains(column)) {
            equate(table, column, value);
          }
        });
    // From a star on, and in a query, a value may come from any of the names.
    boolean listsAll = placed == row.size() && placed > 0;
    for (String column :
        listsAll ? columns.subList(0, placed) : columns.isEmpty() ? List.of("") : columns) {
      Expr value = given.get(column);
      String spelling = value == null ? column : spelling(value);
      boolean settled =
          (keys.contains(column) && table.typeOf(column).hasOneLook())
              || value instanceof Expr.Constant
              || ((value != null && !insertion.isFromQuery())
                  ? isSettled(spelling, ofInserted.getOrDefault(value, all))
                  : all.stream().noneMatch(this::isFreeVariable));
      proposed.put(
          column, new Value(settled ? spelling : null, value == null ? null : signed(value, 1)));
    }
    return new RepeatedWrite(
        table,
        fails
            ? Kind.INSERT
            : insertion.insert.onConflict() == Command.OnConflict.SKIP
                ? Kind.SKIPPING_INSERT
                : Kind.UPSERT,
        owner(table, fails ? given : equated),
        (table.keyMask() | table.uniqueMask()) & ~table.mask(madeUp(insertion)),
        false,
        !insertion.insert.returning().targets().isEmpty(),
        Map.copyOf(proposed),
        Set.of(),
        all.stream()
            .filter(RepeatedWrites::isVariable)
            .map(it -> it.written().toString())
            .collect(Collectors.toSet()));
  }

  /** The columns in which a row equals any that it conflicts with. Made-up keys meet no others. */
  private static Set<String> sharedByKeys(Insertion insertion) {
    Table table = insertion.table;
    List<List<String>> keys = table.uniqueKeys();
    long listed = table.mask(keys.stream().flatMap(List::stream).toList());
    if (((table.keyMask() | table.uniqueMask()) & ~listed) != 0) {
      return Set.of();
    }
    List<String> madeUp = madeUp(insertion);
    List<List<String>> open = keys.stream().filter(it -> Collections.disjoint(it, madeUp)).toList();
    return open.stream()
        .flatMap(List::stream)
        .filter(column -> open.stream().allMatch(it -> it.contains(column)))
        .collect(Collectors.toSet());
  }

  private static List<String> madeUp(Insertion insertion) {
    return insertion.table.filled().stream()
        .filter(it -> !it.derived() && it.fill().matches(".*(nextval|uuid).*"))
        .map(Catalog.Column::name)
        .filter(insertion::mayOmit)
        .toList();
  }

  private RepeatedWrite change(Kind kind, Source target, Table table, Command.Returning returning) {
    boolean chosen = ofConditions.stream().anyMatch(this::isFreeVariable);
    long tested = columnsIn(ofConditions, target);
    var values = new HashMap<String, Value>();
    for (Assigned it : assigned) {
      String spelling = spelling(it.item.value());
      boolean joinsChosenRows = chosen && (it.value.sources() & scope.bits() & ~target.bit) != 0;
      boolean settled =
          !joinsChosenRows && it.item.subscripts().isEmpty() && isSettled(spelling, it.names);
      String added = added(it, target, table, settled);
      tested |= columnsIn(added == null ? it.names : it.names.subList(1, it.names.size()), target);
      it.item
          .columns()
          .forEach(column -> values.put(column, new Value(settled ? spelling : null, added)));
    }
    return new RepeatedWrite(
        table,
        kind,
        owner(table, equated),
        tested,
        chosen,
        !returning.targets().isEmpty(),
        values,
        pins.values().stream().map(Expr::toString).collect(Collectors.toSet()),
        Set.of());
  }

  /** Null unless it only adds to its column, and nothing rounds or sees the sums on the way. */
  private @Nullable String added(Assigned it, Source target, Table table, boolean settled) {
    String column = it.item.columns().getFirst();
    Expr left = it.item.value();
    var amounts = new ArrayList<String>();
    while (left instanceof Expr.Operator(String symbol, List<Expr> operands)
        && symbol.matches("[+-]")
        && operands.size() == 2) {
      amounts.add(signed(operands.getLast(), symbol.equals("+") ? 1 : -1));
      left = operands.getFirst();
    }
    boolean adds =
        !amounts.isEmpty()
            && !it.names.isEmpty()
            && it.names.getFirst().written().equals(left)
            && !isProposed(left)
            && new Term.Field(target, column).equals(it.names.getFirst().meant().field())
            && !it.value.type().holdsFloats()
            && (settled
                || ((new Triggers(analysis.schema, table).used() | table.constrainedMask())
                        & table.mask(List.of(column)))
                    == 0)
            && table.all(Catalog.Relation::columns).stream()
                .filter(each -> each.name().equals(column))
                .allMatch(each -> addsExactly(each, it.value.type().scale()));
    return adds ? String.join(" ", amounts) : null;
  }

  /**
   * Whether the column takes such a sum as it is. A half is rounded away from zero, and so by the
   * sign of the total so far. The plus and minus of other types, such as ranges, do not commute.
   */
  private boolean addsExactly(Catalog.Column column, Scale sum) {
    ValueType type = ValueType.of(column.type());
    Integer scale = column.scale();
    if (type.isInteger()) {
      return analysis.addsExactly(sum, 0);
    } else if (type.oid() == ValueType.NUMERIC) {
      return scale == null ? !column.deterministic() : analysis.addsExactly(sum, scale);
    }
    // A definition in the capture gives no type, and the catalog at its end does.
    return type.oid() == 0
        || type.oid() == ValueType.MONEY
        || (type.oid() == ValueType.INTERVAL && scale == null);
  }

  private String signed(Expr amount, int sign) {
    if (amount instanceof Expr.Operator(String symbol, List<Expr> operands)
        && symbol.equals("-")
        && operands.size() == 1) {
      return signed(operands.getFirst(), -sign);
    }
    Value inserted =
        isProposed(amount) ? proposed.get(((Expr.Name) amount).parts().getLast()) : null;
    return inserted != null && inserted.added() != null && sign == 1
        ? inserted.added()
        : sign + " " + amount;
  }

  /** With the pinned columns in the places of what they equal. */
  private String spelling(Expr value) {
    String spelling = value.toString();
    for (Map.Entry<String, Expr> pin : pins.entrySet()) {
      if (!(pin.getValue() instanceof Expr.Constant)) {
        spelling = spelling.replace(pin.getValue().toString(), pin.getKey());
      }
    }
    return spelling;
  }

  private boolean isSettled(String spelling, List<Mention> names) {
    return names.stream()
        .noneMatch(
            it ->
                isFreeVariable(it)
                    && (isProposed(it.written()) || spelling.contains(it.written().toString())));
  }

  private boolean isFreeVariable(Mention name) {
    if (isProposed(name.written())) {
      Value value = proposed.get(((Expr.Name) name.written()).parts().getLast());
      return ((Expr.Name) name.written()).star() || (value != null && value.settled() == null);
    }
    return isVariable(name) && !pins.containsValue(name.written());
  }

  /** TG_OP and the like are the same for all rows. */
  private static boolean isVariable(Mention name) {
    return name.meant().field() == null
        && !(name.written() instanceof Expr.Name(List<String> parts, _)
            && parts.size() == 1
            && parts.getFirst().startsWith("tg_"));
  }

  private static boolean isProposed(Expr value) {
    return value instanceof Expr.Name(List<String> parts, _)
        && !parts.isEmpty()
        && parts.getFirst().equals("excluded");
  }

  private static long columnsIn(List<Mention> names, Source target) {
    Table table = Objects.requireNonNull(target.table);
    return names.stream()
        .filter(it -> (it.meant().sources() & target.bit) != 0 && !isProposed(it.written()))
        .mapToLong(
            it ->
                it.meant().field() == null
                    ? Table.ALL
                    : table.maskOrAll(List.of(it.meant().field().column())))
        .reduce(0, (a, b) -> a | b);
  }

  private RepeatedWrite.@Nullable Owner owner(Table table, Map<String, Expr> equal) {
    Table firing = scope.context.triggeredBy();
    for (List<String> key : firing == null ? List.<List<String>>of() : firing.uniqueKeys()) {
      Map<String, String> holders = new TreeMap<>();
      equal.forEach(
          (column, value) -> {
            String field = fieldOfRow(value);
            if (field != null && key.contains(field) && keepsApart(table.typeOf(column), value)) {
              holders.putIfAbsent(field, column);
            }
          });
      if (firing != null && holders.size() == key.size()) {
        return new RepeatedWrite.Owner(firing, Set.copyOf(holders.values()));
      }
    }
    return null;
  }

  private void equate(Table table, String column, Expr value) {
    ValueType type = table.typeOf(column);
    equated.put(column, value);
    if (type.hasOneLook() && typeInRow(value).hasOneLook() && keepsApart(type, value)) {
      pins.put(column, value);
    }
  }

  /**
   * Whether values that differ in the trigger's row also do in a column of that type. Two texts may
   * be one {@code citext}, and two times one date.
   */
  private boolean keepsApart(ValueType column, Expr value) {
    ValueType given = typeInRow(value);
    if (given.oid() == 0 || column.oid() == 0 || given.isInteger()) {
      return true;
    }
    return column.hasOneLook()
        ? (column.isText() && column.oid() != ValueType.CHAR)
            || (column.oid() == given.oid() && given.scale().fitsIn(column.scale()))
        : column.oid() == given.oid() && !(column.isText() && given.hasOneLook());
  }

  /** Its OID is 0 unless the value is a column of NEW or OLD. */
  private ValueType typeInRow(Expr value) {
    Table firing = scope.context.triggeredBy();
    String field = fieldOfRow(value);
    return firing == null || field == null ? ValueType.PLAIN : firing.typeOf(field);
  }

  /** The column of NEW or OLD that a value is, or null. */
  private static @Nullable String fieldOfRow(Expr value) {
    return switch (value) {
      case Expr.Name(List<String> parts, _)
          when parts.size() == 2 && parts.getFirst().matches("new|old") ->
          parts.getLast();
      case Expr.Cast cast when cast.isPlain() && cast.type().equals("text") ->
          fieldOfRow(cast.operand());
      case Expr.Call call when call.name().equals("coalesce") ->
          call.arguments().stream()
                      .map(it -> Optional.ofNullable(fieldOfRow(it)))
                      .distinct()
                      .count()
                  == 1
              ? fieldOfRow(call.arguments().getFirst())
              : null;
      default -> null;
    };
  }

  /** A term for a column has lost the name that it was written with. */
  @SuppressWarnings("ReferenceEquality") // Terms are not compared as records.
  private Expr written(Term value) {
    return mentions.stream()
        .filter(it -> it.meant() == value)
        .map(Mention::written)
        .findFirst()
        .orElse(value.expr());
  }

  private List<Mention> take() {
    List<Mention> next = List.copyOf(mentions.subList(taken, mentions.size()));
    taken = mentions.size();
    return next;
  }
}
