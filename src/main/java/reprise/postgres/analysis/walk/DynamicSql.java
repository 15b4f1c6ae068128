package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Works out what PL/pgSQL's EXECUTE runs, where only its values are left to run time. */
public record DynamicSql(@Nullable Table triggeredBy) {
  private static final String ANY_VALUE = "$1";
  private static final Pattern SPECIFIER = Pattern.compile("%(?:([1-9])\\$)?(.?)");
  private static final Set<String> DEFINING = Tokens.words("create alter drop truncate");
  private static final Set<String> NOT_IN_QUERIES =
      Tokens.words(
          "insert update delete merge create alter drop truncate refresh set set_config lock share"
              + " nextval reindex cluster grant revoke");

  /** Whether the strings that code builds its dynamic SQL from are parts of plain queries. */
  static boolean runsOnlyQueries(Code code) {
    List<Tokens> parts =
        code.leaves().stream()
            .map(leaf -> Tokens.of(leaf instanceof Expr.Constant it ? it.string() : ""))
            .toList();
    return parts.stream().anyMatch(part -> part.is(0, "select"))
        && parts.stream().noneMatch(part -> part.hasAny(NOT_IN_QUERIES));
  }

  /** Whether an expression gives one command, which changes the schema. */
  static boolean defines(Expr text) {
    Tokens first = Tokens.of(start(text));
    return first.isAny(0, DEFINING) && first.find(0, Set.of(";")) >= first.size() - 1;
  }

  /** The command that an expression gives. What a SET names does not matter. */
  public Optional<String> commandOf(Expr text) {
    Tokens first = Tokens.of(start(text));
    return first.is(0, "set") && !first.has(";") ? Optional.of("SET") : value(text);
  }

  private static String start(Expr text) {
    return switch (text) {
      case Expr.Constant constant -> constant.string();
      case Expr.Operator operator -> start(operator.operands().getFirst());
      case Expr.Call call when call.name().equals("format") -> start(call.arguments().getFirst());
      default -> "";
    };
  }

  private Optional<String> value(Expr expression) {
    return switch (expression) {
      case Expr.Constant constant when constant.isString() -> Optional.of(constant.string());
      case Expr.Operator(String symbol, List<Expr> parts) when symbol.equals("||") ->
          value(parts.getFirst()).flatMap(head -> value(parts.getLast()).map(head::concat));
      case Expr.Name name when isVariable(name, "tg_table_name|tg_relname") ->
          Optional.ofNullable(triggeredBy).filter(Table::isOneRelation).map(Table::name);
      case Expr.Call call when !call.arguments().isEmpty() -> call(call.name(), call.arguments());
      default -> Optional.empty();
    };
  }

  private Optional<String> call(String function, List<Expr> arguments) {
    return switch (function) {
      case "quote_ident" -> identifier(arguments.getFirst());
      case "quote_literal", "quote_nullable" -> Optional.of(ANY_VALUE);
      case "format" -> value(arguments.getFirst()).flatMap(pattern -> format(pattern, arguments));
      default -> Optional.empty();
    };
  }

  /** Tables that share a name are one object, so any schema will do. */
  private Optional<String> identifier(Expr expression) {
    return expression instanceof Expr.Name name && isVariable(name, "tg_table_schema")
        ? Optional.of("public")
        : value(expression).map(Database::quote);
  }

  private static boolean isVariable(Expr.Name name, String pattern) {
    return name.parts().size() == 1 && name.parts().getFirst().matches(pattern);
  }

  private Optional<String> format(String pattern, List<Expr> arguments) {
    var out = new StringBuilder();
    Matcher specifier = SPECIFIER.matcher(pattern);
    for (int used = 0; specifier.find(); ) {
      String kind = specifier.group(2);
      if (!kind.equals("%")) {
        used = specifier.group(1) == null ? used + 1 : Integer.parseInt(specifier.group(1));
      }
      Expr argument = used < arguments.size() ? arguments.get(used) : Expr.DEFAULT;
      Optional<String> text =
          switch (kind) {
            case "%" -> Optional.of(kind);
            case "L" -> Optional.of(ANY_VALUE);
            case "I" -> identifier(argument);
            case "s" -> value(argument);
            default -> Optional.empty();
          };
      if (text.isEmpty()) {
        return text;
      }
      specifier.appendReplacement(out, Matcher.quoteReplacement(text.get()));
    }
    return Optional.of(specifier.appendTail(out).toString());
  }
}
