package reprise.store.sql.expr;

import static java.util.stream.Collectors.joining;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Timestamps;
import reprise.store.sql.syntax.Literal;
import reprise.store.sql.syntax.StoreParser;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.syntax.TypeName;
import reprise.store.sql.table.Column;
import reprise.store.sql.table.Relation;
import reprise.store.sql.table.Sequence;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.StoreTable;

/** Resolves the names and types of one statement's expressions. */
public final class Binder {
  /** BETWEEN repeats its operand, so a short text could otherwise take very long. */
  private static final int MAX_NODES = 2_000_000;

  public final Program program = new Program();
  private final Casts casts = new Casts(program);
  private final Operators operators = new Operators(program, casts);
  private final Logic logic = new Logic(program, casts, operators);
  private final List<String> namesUsed = new ArrayList<>();
  private final StoreCatalog catalog;
  private final List<PgType> declared;
  private final Parameters parameters;
  private final boolean inline;
  private int nodes;
  private int depth;

  /** If {@code inline}, the parameters stand for literals, of the types given. */
  public Binder(StoreCatalog catalog, List<PgType> declared, boolean inline) {
    this.catalog = catalog;
    this.declared = declared;
    this.parameters = new Parameters(declared);
    this.inline = inline;
  }

  public <T extends Relation> T relation(String name, Class<T> kind) {
    if (!namesUsed.contains(name)) {
      namesUsed.add(name);
    }
    return catalog.require(name, kind);
  }

  /** Every name that was looked up, found or not. */
  public List<String> namesUsed() {
    return namesUsed;
  }

  /** How many parts the expressions bound so far have. */
  public int nodes() {
    return nodes;
  }

  /** Whether the parameters stand for literals, so that two of them may be the same. */
  public boolean isInline() {
    return inline;
  }

  /** Call it once all expressions are bound. */
  public List<PgType> parameterTypes() {
    return inline ? declared : parameters.resolved();
  }

  /** An expression whose type is its own, or else text. */
  public TypedExpr typed(SyntaxNode node, NameScope scope) {
    return settle(bind(node, scope));
  }

  public TypedExpr settle(TypedExpr value) {
    return value.type() == PgType.UNKNOWN ? casts.convert(value, PgType.TEXT) : value;
  }

  /** An expression for a clause that needs a certain type. */
  public TypedExpr as(PgType type, SyntaxNode node, NameScope scope) {
    return casts.assign(bind(node, scope), TypeName.of(type), "argument of " + scope.clause());
  }

  /** The value to store in a column. It may be DEFAULT. */
  public TypedExpr stored(SyntaxNode node, Column column, NameScope scope) {
    if (node instanceof SyntaxNode.Default) {
      String sql = column.defaultSql();
      node = sql == null ? new SyntaxNode.Constant(Literal.NULL) : StoreParser.expression(sql);
      scope = new NameScope("DEFAULT", null, "", false, null, scope.draws());
    }
    return store(bind(node, scope), column);
  }

  /** The value to store in a column, from the text in the same place of the frame's row. */
  public TypedExpr storedFromText(int index, Column column) {
    PgType type = column.declared().type();
    TypedExpr.Code value =
        frame -> frame.row[index] instanceof byte[] text ? type.fromText(text, frame.zone) : null;
    return store(TypedExpr.variable(TypeName.of(type), -1, value), column);
  }

  public TypedExpr bind(SyntaxNode node, NameScope scope) {
    if (++nodes > MAX_NODES || ++depth > SyntaxNode.MAX_DEPTH) {
      throw new SqlError(SqlError.TOO_COMPLEX, "expressions are too many or nest too deeply");
    }
    TypedExpr bound = translate(node, scope);
    depth--;
    return bound;
  }

  private TypedExpr translate(SyntaxNode node, NameScope scope) {
    return switch (node) {
      case SyntaxNode.Constant(Literal literal) -> constant(literal);
      case SyntaxNode.Parameter(int number) -> parameter(number);
      case SyntaxNode.ColumnName column -> column(column, scope);
      case SyntaxNode.Star _ -> throw SqlError.unsupported("a whole row as a value");
      case SyntaxNode.Default _ ->
          throw new SqlError(SqlError.SYNTAX, "DEFAULT is not allowed here");
      case SyntaxNode.Call call -> call(call.name(), call.arguments(), scope);
      case SyntaxNode.Sign(boolean negative, SyntaxNode operand) ->
          operators.sign(negative, bind(operand, scope));
      case SyntaxNode.Binary(String operator, SyntaxNode left, SyntaxNode right) ->
          operators.binary(operator, bind(left, scope), bind(right, scope));
      case SyntaxNode.Junction(boolean all, List<SyntaxNode> operands) ->
          logic.junction(
              all,
              program.shortCircuit(
                  operands,
                  operand -> condition(bind(operand, scope)),
                  truth -> !truth.equals(all)));
      case SyntaxNode.Not(SyntaxNode operand) ->
          program.map(
              condition(bind(operand, scope)), Logic.BOOLEAN, (truth, _) -> !(Boolean) truth);
      case SyntaxNode.IsNull(SyntaxNode operand) -> {
        TypedExpr value = bind(operand, scope);
        yield program.computed(
            Logic.BOOLEAN, value.constant(), frame -> value.value(frame) == null);
      }
      case SyntaxNode.In(SyntaxNode operand, List<SyntaxNode> items) -> {
        // It evaluates its operand any number of times, and so cannot reserve for a nextval.
        NameScope inner = scope.withoutDraws();
        yield logic.in(bind(operand, inner), bindAll(items, inner));
      }
      case SyntaxNode.Cast(SyntaxNode operand, TypeName type) ->
          casts.explicit(bind(operand, scope), type);
    };
  }

  /** The table that a qualifier, if there is one, refers to. */
  public static StoreTable qualified(@Nullable String qualifier, NameScope scope) {
    StoreTable table = scope.table();
    if (table == null || (qualifier != null && !qualifier.equals(scope.alias()))) {
      throw qualifier == null
          ? new SqlError(SqlError.SYNTAX, "SELECT * with no tables specified is not valid")
          : new SqlError(
              SqlError.UNDEFINED_TABLE,
              "missing FROM-clause entry for table \"" + qualifier + "\"");
    }
    return table;
  }

  static SqlError noFunction(String name, List<TypedExpr> arguments) {
    String types =
        arguments.stream().map(argument -> argument.type().sqlName).collect(joining(", "));
    String function = "function " + name + "(" + types + ")";
    return name.equals("sum") && types.equals(PgType.UNKNOWN.sqlName)
        ? new SqlError(SqlError.AMBIGUOUS_FUNCTION, function + " is not unique")
        : new SqlError(SqlError.UNDEFINED_FUNCTION, function + " does not exist");
  }

  private List<TypedExpr> bindAll(List<SyntaxNode> items, NameScope scope) {
    var bound = new ArrayList<TypedExpr>(items.size());
    for (SyntaxNode item : items) {
      bound.add(bind(item, scope));
    }
    return bound;
  }

  private TypedExpr store(TypedExpr value, Column column) {
    return casts.assign(value, column.declared(), "column \"" + column.name() + "\"");
  }

  private TypedExpr condition(TypedExpr value) {
    return casts.assign(value, Logic.BOOLEAN, "argument of AND, OR or NOT");
  }

  private TypedExpr constant(Literal literal) {
    Object value = literal.value();
    TypedExpr known = TypedExpr.constant(literal.type(), _ -> value);
    if (literal.type() != PgType.UNKNOWN) {
      return known;
    }
    return TypedExpr.unknown(
        known.code(),
        type -> {
          if (value == null) {
            return TypedExpr.constant(type, known.code());
          }
          Object inUtc = type.fromText((byte[]) value, () -> ZoneOffset.UTC);
          return type == PgType.TIMESTAMPTZ
              ? program.literal(type, _ -> (byte[]) value)
              : TypedExpr.constant(type, _ -> inUtc);
        });
  }

  private TypedExpr parameter(int number) {
    if (inline
        && number >= 1
        && number <= declared.size()
        && declared.get(number - 1) == PgType.UNKNOWN) {
      Function<EvaluationFrame, byte[]> text =
          frame -> (byte[]) Objects.requireNonNull(frame.parameters[number - 1]);
      return TypedExpr.unknown(text::apply, type -> program.literal(type, text));
    }
    return parameters.reference(number);
  }

  private static TypedExpr column(SyntaxNode.ColumnName name, NameScope scope) {
    if (scope.clause().equals("DEFAULT")) {
      throw SqlError.unsupported("a column in a DEFAULT expression");
    }
    boolean excluded = scope.excluded() && "excluded".equals(name.table());
    StoreTable table =
        excluded || name.table() == null ? scope.table() : qualified(name.table(), scope);
    int index = table == null ? -1 : table.indexOf(name.name());
    if (table == null || index < 0) {
      throw table != null && name.table() == null && name.name().equals(scope.alias())
          ? SqlError.unsupported("a whole row as a value")
          : new SqlError(
              SqlError.UNDEFINED_COLUMN, "column \"" + name.name() + "\" does not exist");
    }
    if (scope.excluded() && name.table() == null) {
      throw new SqlError(
          SqlError.AMBIGUOUS_COLUMN, "column reference \"" + name.name() + "\" is ambiguous");
    }
    Aggregates aggregates = scope.aggregates();
    if (aggregates != null) {
      aggregates.bareColumn = name.name();
    }
    TypeName type = table.columns().get(index).declared();
    return excluded
        ? TypedExpr.variable(type, -1, frame -> frame.excluded[index])
        : TypedExpr.variable(type, index, frame -> frame.row[index]);
  }

  private TypedExpr call(String name, List<SyntaxNode> arguments, NameScope scope) {
    return switch (name) {
      case "count", "sum", "min", "max" -> aggregate(name, arguments, scope);
      case "nextval" -> nextval(arguments, scope);
      case "coalesce" ->
          coalesce(program.shortCircuit(arguments, item -> bind(item, scope), _ -> true));
      default -> {
        if (!arguments.isEmpty()) {
          throw noFunction(name, bindAll(arguments, scope));
        }
        yield program.computed(
            TypeName.of(PgType.TIMESTAMPTZ),
            true,
            frame -> Timestamps.fromUnixMicros(frame.inputs.nowMicros()));
      }
    };
  }

  private TypedExpr aggregate(String name, List<SyntaxNode> arguments, NameScope scope) {
    var inner =
        new NameScope("an aggregate", scope.table(), scope.alias(), scope.excluded(), null, null);
    List<TypedExpr> bound =
        arguments.equals(List.of(new SyntaxNode.Star(null)))
            ? name.equals("count") ? List.of(TypedExpr.constant(PgType.BOOL, _ -> true)) : List.of()
            : bindAll(arguments, inner);
    if (bound.size() != 1) {
      throw noFunction(name, bound);
    }
    Aggregates aggregates = scope.aggregates();
    TypedExpr result =
        (aggregates == null ? new Aggregates() : aggregates)
            .add(name, bound.getFirst(), program, casts);
    if (aggregates == null) {
      throw new SqlError(
          SqlError.GROUPING, "aggregate functions are not allowed in " + scope.clause());
    }
    return result;
  }

  private TypedExpr nextval(List<SyntaxNode> arguments, NameScope scope) {
    if (arguments.size() != 1
        || !(arguments.getFirst() instanceof SyntaxNode.Constant(Literal(_, byte[] name)))) {
      throw SqlError.unsupported("nextval of anything but a string literal");
    }
    Sequence sequence = relation(StoreParser.relation(name), Sequence.class);
    Draws draws = scope.draws();
    if (draws == null) {
      throw SqlError.unsupported("nextval in this part of " + scope.clause());
    }
    return draws.add(sequence, program);
  }

  private TypedExpr coalesce(List<TypedExpr> arguments) {
    PgType type = Casts.commonType(arguments);
    if (type == null || arguments.isEmpty()) {
      throw new SqlError(
          type == null ? SqlError.TYPE_MISMATCH : SqlError.SYNTAX,
          "COALESCE needs arguments of matching types");
    }
    List<TypedExpr> values = arguments.stream().map(value -> casts.convert(value, type)).toList();
    TypeName first = values.getFirst().declared();
    return program.computed(
        values.stream().allMatch(value -> value.declared().equals(first))
            ? first
            : TypeName.of(type),
        values.stream().allMatch(TypedExpr::constant),
        frame -> {
          for (TypedExpr candidate : values) {
            Object value = candidate.value(frame);
            if (value != null) {
              return value;
            }
          }
          return null;
        });
  }
}
