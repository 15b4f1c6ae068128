package reprise.store.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Token;
import reprise.sqltext.Token.Kind;

/** Parses expressions by precedence climbing, and type names. */
final class ExpressionParser {
  // PostgreSQL's levels of precedence, loosest first.
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int NOT = 3;
  private static final int IS = 4;
  private static final int COMPARISON = 5;
  private static final int RANGE = 6;
  private static final int CONCATENATION = 7;
  private static final int SUM = 8;
  private static final int PRODUCT = 9;
  private static final int SIGN = 10;
  private static final int CAST = 11;

  private static final Set<String> FUNCTIONS =
      TokenCursor.words("count sum min max now transaction_timestamp nextval coalesce");

  private final TokenCursor in;
  private int depth;

  ExpressionParser(TokenCursor in) {
    this.in = in;
  }

  SyntaxNode expression() {
    return expression(OR);
  }

  /** An expression that a NOT NULL may follow. */
  SyntaxNode defaultValue() {
    return expression(COMPARISON);
  }

  private SyntaxNode expression(int loosest) {
    int outerDepth = depth;
    descend();
    SyntaxNode left = prefix();
    for (int level = level(); level >= loosest; level = level()) {
      descend();
      left = infix(level, left);
      if (level == COMPARISON && level() == COMPARISON) {
        throw in.syntaxError();
      }
    }
    depth = outerDepth;
    return left;
  }

  private void descend() {
    if (++depth > SyntaxNode.MAX_DEPTH) {
      throw new SqlError(
          SqlError.TOO_COMPLEX, "expressions nest more than " + SyntaxNode.MAX_DEPTH + " deep");
    }
  }

  /** The precedence of the operator that comes next, or 0. */
  private int level() {
    Token token = in.peek();
    if (token.kind() != Kind.WORD && token.kind() != Kind.SYMBOL) {
      return 0;
    }
    return switch (token.name()) {
      case "or" -> OR;
      case "and" -> AND;
      case "is", "isnull", "notnull" -> IS;
      case "=", "<>", "!=", "<", "<=", ">", ">=" -> COMPARISON;
      case "between", "in" -> RANGE;
      case "not" -> in.peek(1).is("null") ? 0 : RANGE;
      case "||" -> CONCATENATION;
      case "+", "-" -> SUM;
      case "*", "/", "%" -> PRODUCT;
      case "::" -> CAST;
      default -> 0;
    };
  }

  private SyntaxNode infix(int level, SyntaxNode left) {
    return switch (level) {
      case OR, AND -> {
        var operands = new ArrayList<>(List.of(left));
        while (in.take(level == AND ? "and" : "or")) {
          operands.add(expression(level + 1));
        }
        yield new SyntaxNode.Junction(level == AND, operands);
      }
      case IS -> nullTest(left);
      case RANGE -> in.take("not") ? new SyntaxNode.Not(range(left)) : range(left);
      case CAST -> {
        in.next();
        yield new SyntaxNode.Cast(left, type());
      }
      default ->
          new SyntaxNode.Binary(in.next().text().replace("!=", "<>"), left, expression(level + 1));
    };
  }

  private SyntaxNode nullTest(SyntaxNode operand) {
    if (in.take("is", "null") || in.take("isnull")) {
      return new SyntaxNode.IsNull(operand);
    }
    if (in.take("is", "not", "null") || in.take("notnull")) {
      return new SyntaxNode.Not(new SyntaxNode.IsNull(operand));
    }
    in.expect("is");
    throw in.unsupportedAfter(in.take("not") ? "is not" : "is");
  }

  private SyntaxNode range(SyntaxNode operand) {
    if (in.take("in")) {
      return new SyntaxNode.In(operand, in.parenthesized(this::expression));
    }
    in.expect("between");
    var low = new SyntaxNode.Binary(">=", operand, expression(RANGE + 1));
    in.expect("and");
    var high = new SyntaxNode.Binary("<=", operand, expression(RANGE + 1));
    return new SyntaxNode.Junction(true, List.of(low, high));
  }

  private SyntaxNode prefix() {
    if (in.take("not")) {
      return new SyntaxNode.Not(expression(NOT));
    }
    if (in.sees("-") || in.sees("+")) {
      boolean negative = in.next().is("-");
      SyntaxNode operand = expression(SIGN);
      return negative
              && operand instanceof SyntaxNode.Constant(Literal number)
              && number.type().family == PgType.Family.NUMBER
          ? new SyntaxNode.Constant(number.negated())
          : new SyntaxNode.Sign(negative, operand);
    }
    if (in.take("(")) {
      SyntaxNode inner = expression();
      if (in.sees(",")) {
        throw SqlError.unsupported("a row constructor");
      }
      in.expect(")");
      return inner;
    }
    return switch (in.peek().kind()) {
      case NUMBER, STRING -> new SyntaxNode.Constant(in.literal());
      case PARAMETER -> new SyntaxNode.Parameter(in.next().parameterNumber());
      default -> word();
    };
  }

  private SyntaxNode word() {
    if (in.take("null")) {
      return new SyntaxNode.Constant(Literal.NULL);
    }
    if (in.sees("true") || in.sees("false")) {
      return new SyntaxNode.Constant(new Literal(PgType.BOOL, in.next().is("true")));
    }
    if (in.take("default")) {
      return new SyntaxNode.Default();
    }
    if (in.take("current_timestamp")) {
      var now = new SyntaxNode.Call("current_timestamp", List.of());
      return in.sees("(") ? new SyntaxNode.Cast(now, modified(PgType.TIMESTAMPTZ, -1)) : now;
    }
    if (in.take("cast", "(")) {
      SyntaxNode operand = expression();
      in.expect("as");
      TypeName type = type();
      in.expect(")");
      return new SyntaxNode.Cast(operand, type);
    }
    in.take("pg_catalog", ".");
    if (seesTypedLiteral()) {
      // Here alone, char with no length is as long as its value.
      TypeName type = in.take("char") || in.take("character") ? TypeName.of(PgType.BPCHAR) : type();
      return new SyntaxNode.Cast(prefix(), type);
    }
    if (in.peek().isName()
        && in.peek(1).is("(")
        && (in.seesName() || in.sees("left") || in.sees("right"))) {
      return call(in.label());
    }
    String name = in.name();
    if (name.equals("public") && in.peek(2).is(".") && in.take(".")) {
      name = in.label();
    }
    if (!in.take(".")) {
      return new SyntaxNode.ColumnName(null, name);
    }
    return in.take("*") ? new SyntaxNode.Star(name) : new SyntaxNode.ColumnName(name, in.label());
  }

  /** As in TIMESTAMP '2020-01-01', where a template has a parameter for the string. */
  private boolean seesTypedLiteral() {
    Kind following = in.peek(1).kind();
    return in.sees("timestamp", "with")
        || in.sees("timestamp", "without")
        || (in.seesName() && (following == Kind.STRING || following == Kind.PARAMETER));
  }

  private SyntaxNode call(String name) {
    if (name.equals("exists")) {
      throw SqlError.unsupported("a subquery");
    }
    if (!FUNCTIONS.contains(name)) {
      throw SqlError.unsupported("the function " + name + "()");
    }
    List<SyntaxNode> arguments;
    if (in.take("(", ")")) {
      arguments = List.of();
    } else if (in.take("(", "*", ")")) {
      arguments = List.of(new SyntaxNode.Star(null));
    } else {
      arguments = in.parenthesized(this::expression);
    }
    if (in.sees("over") || in.sees("filter") || in.sees("within")) {
      throw in.unexpected();
    }
    return new SyntaxNode.Call(name, arguments);
  }

  TypeName type() {
    in.take("pg_catalog", ".");
    String name = in.name();
    TypeName type =
        switch (name) {
          case "bool", "boolean" -> TypeName.of(PgType.BOOL);
          case "smallint", "int2" -> TypeName.of(PgType.INT2);
          case "int", "integer", "int4" -> TypeName.of(PgType.INT4);
          case "bigint", "int8" -> TypeName.of(PgType.INT8);
          case "text" -> TypeName.of(PgType.TEXT);
          case "bytea" -> TypeName.of(PgType.BYTEA);
          case "numeric", "decimal", "dec" -> modified(PgType.NUMERIC, -1);
          case "varchar" -> modified(PgType.VARCHAR, -1);
          case "bpchar" -> modified(PgType.BPCHAR, -1);
          case "char", "character" ->
              in.take("varying") ? modified(PgType.VARCHAR, -1) : modified(PgType.BPCHAR, 1);
          case "timestamptz" -> modified(PgType.TIMESTAMPTZ, -1);
          case "timestamp" -> timestamp();
          default -> throw SqlError.unsupported("the type " + name);
        };
    if (in.sees("[") || in.sees("array")) {
      throw SqlError.unsupported("an array");
    }
    return type;
  }

  private TypeName timestamp() {
    TypeName local = modified(PgType.TIMESTAMP, -1);
    in.take("without", "time", "zone");
    return in.take("with", "time", "zone")
        ? new TypeName(PgType.TIMESTAMPTZ, local.limit(), 0)
        : local;
  }

  private TypeName modified(PgType type, int defaultLimit) {
    if (!in.take("(")) {
      return new TypeName(type, defaultLimit, 0);
    }
    long limit = in.integer();
    long scale = type == PgType.NUMERIC && in.take(",") ? in.integer() : 0;
    in.expect(")");
    if (type.family == PgType.Family.TIME && limit >= 0) {
      return new TypeName(type, (int) Math.min(limit, 6), 0);
    }
    if (limit < 1 || limit > (type == PgType.NUMERIC ? 1000 : 10 << 20) || Math.abs(scale) > 1000) {
      throw new SqlError(SqlError.INVALID_VALUE, "invalid modifier for type " + type.sqlName);
    }
    return new TypeName(type, (int) limit, (int) scale);
  }
}
