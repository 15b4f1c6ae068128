package reprise.postgres.analysis.walk;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.sql.parse.Expr;

/**
 * The names that the server gives to columns with no label, by which other clauses may use them.
 */
public final class ColumnNames {
  private static final String NONE = "?column?";
  private static final Pattern SHORT_FLOAT = Pattern.compile("float \\( (1?\\d|2[0-4]) \\).*");

  /** The name of each subquery's first column. */
  private final IdentityHashMap<Expr, String> ofSubqueries = new IdentityHashMap<>(0);

  void note(Expr.Subquery subquery, ResultFacts rows) {
    ofSubqueries.put(subquery, rows.columns().keySet().stream().findFirst().orElse(NONE));
  }

  /** For an expression that has been followed. */
  public String of(Expr value) {
    return firm(value).orElseGet(() -> weak(value));
  }

  /** One that holds through a cast or an ELSE. */
  private Optional<String> firm(Expr value) {
    return switch (value) {
      case Expr.Name name -> name.parts().reversed().stream().findFirst();
      case Expr.Call call -> Optional.of(ofCall(call));
      case Expr.Cast cast -> firm(cast.operand());
      case Expr.Operator operator -> ofSyntax(operator.symbol(), operator.operands());
      case Expr.Subquery subquery ->
          switch (subquery.kind()) {
            case ONE_VALUE -> Optional.ofNullable(ofSubqueries.get(subquery));
            case EXISTS -> Optional.of("exists");
            case ARRAY -> Optional.of("array");
            case SET -> Optional.empty();
          };
      case Expr.Constant _, Expr.Parameter _ -> Optional.empty();
    };
  }

  private Optional<String> ofSyntax(String symbol, List<Expr> operands) {
    if (passesName(symbol)) {
      return firm(operands.getFirst());
    }
    if (symbol.endsWith("else end")) {
      return firm(operands.getLast());
    }
    return Optional.ofNullable(
        switch (symbol) {
          case "array", "row", "overlaps" -> symbol;
          case "at time zone", "at local" -> "timezone";
          case String it when it.matches("is (is|nf\\w+) normalized") -> "is_normalized";
          case String it when it.startsWith(".") -> it.substring(1);
          default -> null;
        });
  }

  private static String weak(Expr value) {
    return switch (value) {
      case Expr.Cast cast -> ofType(cast);
      case Expr.Operator(String symbol, List<Expr> operands) when passesName(symbol) ->
          weak(operands.getFirst());
      case Expr.Operator(String symbol, _) when symbol.startsWith("case") -> "case";
      default -> NONE;
    };
  }

  private static boolean passesName(String symbol) {
    return symbol.startsWith("[") || symbol.startsWith("collate");
  }

  private static String ofCall(Expr.Call call) {
    String words =
        !call.arguments().isEmpty() && call.arguments().getLast() instanceof Expr.Constant last
            ? last.source()
            : "";
    return switch (call.name()) {
      case "trim" ->
          words.startsWith("leading") ? "ltrim" : words.startsWith("trailing") ? "rtrim" : "btrim";
      case "collation" -> "pg_collation_for";
      default -> call.name();
    };
  }

  /** The catalog's name for it. */
  private static String ofType(Expr.Cast cast) {
    String words = cast.spelling();
    return switch (cast.type()) {
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "float", "double" -> SHORT_FLOAT.matcher(words).matches() ? "float4" : "float8";
      case "dec", "decimal" -> "numeric";
      case "boolean" -> "bool";
      case "char", "character", "nchar", "national" ->
          words.contains("varying") ? "varchar" : "bpchar";
      case "bit" -> words.contains("varying") ? "varbit" : "bit";
      case "time", "timestamp" -> cast.type() + (words.contains("with time") ? "tz" : "");
      default -> cast.type();
    };
  }
}
