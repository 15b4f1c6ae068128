package reprise.postgres.analysis.window;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * Works out what PL/pgSQL's EXECUTE runs, where only its values are left to run time.
 *
 * @param routine the name of the one that it is in, or empty
 * @param variables the value of each that is set in one place only
 */
public record DynamicSql(@Nullable Table triggeredBy, String routine, Map<String, Expr> variables) {
  public static final DynamicSql OUTSIDE_CODE = new DynamicSql(null, "", Map.of());

  private static final String ANY_VALUE = "$1";
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  /** Encloses a plain name until its neighbours are known. No SQL has this character. */
  private static final String MARK = "\0";

  private static final Pattern WITH_MARKED_NAMES = Pattern.compile("[\\w\"]*+\\x00[\\w\"\\x00]*+");
  private static final Pattern SPECIFIER = Pattern.compile("%(?:([1-9])\\$)?(.?)");
  private static final Set<String> DEFINING = Tokens.words("create alter drop truncate");
  private static final Set<String> NOT_IN_QUERIES =
      Tokens.words(
          "insert update delete merge create alter drop truncate refresh set set_config lock share"
              + " nextval reindex cluster grant revoke");

  public static DynamicSql in(Code code, String routine, @Nullable Table triggeredBy) {
    var values = new HashMap<String, Expr>();
    var set = new HashSet<String>();
    for (Code.Step step : code.steps()) {
      for (Expr.Name target : step.targets()) {
        String name = target.parts().getLast();
        values.remove(name);
        if (set.add(name) && step.targets().size() == 1 && isPlainText(code, name)) {
          onlyValue(step.command()).ifPresent(it -> values.put(name, it));
        }
      }
    }
    return new DynamicSql(triggeredBy, routine, values);
  }

  /** Whether the variable is declared once, and holds any string as it is. */
  private static boolean isPlainText(Code code, String variable) {
    List<Tokens> types =
        code.types().stream()
            .filter(it -> it.getKey().equals(variable))
            .map(Map.Entry::getValue)
            .toList();
    return types.size() == 1
        && types.getFirst().canonical().matches("(constant )?(text|varchar|name)");
  }

  private static Optional<Expr> onlyValue(Command command) {
    return command instanceof Command.Query query
            && query.body() instanceof Command.Select select
            && select.from().isEmpty()
            && select.targets().size() == 1
        ? Optional.of(select.targets().getFirst().value())
        : Optional.empty();
  }

  /** Whether the strings that code builds its dynamic SQL from are parts of plain queries. */
  public static boolean runsOnlyQueries(Code code) {
    List<Tokens> parts =
        code.leaves().stream()
            .map(leaf -> Tokens.of(leaf instanceof Expr.Constant it ? it.string() : ""))
            .toList();
    return parts.stream().anyMatch(part -> part.is(0, "select"))
        && parts.stream().noneMatch(part -> part.hasAny(NOT_IN_QUERIES));
  }

  /** Whether an expression gives one command, which changes the schema. */
  public static boolean defines(Expr text) {
    Tokens first = Tokens.of(start(text));
    return first.isAny(0, DEFINING) && first.find(0, Set.of(";")) >= first.size() - 1;
  }

  /** The command that an expression gives. What a SET names does not matter. */
  public Optional<String> commandOf(Expr text) {
    Tokens first = Tokens.of(start(text));
    return first.is(0, "set") && !first.has(";")
        ? Optional.of("SET")
        : value(text).map(DynamicSql::spelled);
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
      case Expr.Name(List<String> parts, _)
          when parts.size() == 1 && variables.containsKey(parts.getFirst()) -> {
        var others = new HashMap<>(variables);
        Expr value = Objects.requireNonNull(others.remove(parts.getFirst()));
        yield new DynamicSql(triggeredBy, routine, others).value(value);
      }
      case Expr.Operator(String symbol, List<Expr> parts)
          when symbol.equals("[]")
              && parts.getFirst() instanceof Expr.Name array
              && isVariable(array, "tg_argv")
              && parts.getLast() instanceof Expr.Constant(String index)
              && index.matches("\\d{1,3}") ->
          argument(Integer.parseInt(index));
      case Expr.Call call when !call.arguments().isEmpty() -> call(call.name(), call.arguments());
      default -> Optional.empty();
    };
  }

  /** The one that all of the table's triggers give this routine. */
  private Optional<String> argument(int index) {
    List<String> given =
        Optional.ofNullable(triggeredBy).stream()
            .flatMap(table -> table.all(Catalog.Relation::triggers).stream())
            .filter(it -> it.routine().equals(routine))
            .map(it -> it.argv().stream().skip(index).findFirst().orElse(""))
            .distinct()
            .toList();
    return given.stream().findFirst().filter(it -> given.size() == 1 && !it.isEmpty());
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
        : value(expression)
            .map(DynamicSql::spelled)
            .map(it -> PLAIN_NAME.matcher(it).matches() ? MARK + it + MARK : Database.quote(it));
  }

  /**
   * The server quotes a plain name only if it is a keyword, so it may be a part of a longer one.
   */
  private static String spelled(String text) {
    return WITH_MARKED_NAMES
        .matcher(text)
        .replaceAll(
            word -> {
              String bare = word.group().replace(MARK, "");
              boolean alone = word.group().equals(MARK + bare + MARK);
              return Matcher.quoteReplacement(alone ? Database.quote(bare) : bare);
            });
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
            // A variable may still be null, which only this prints as nothing.
            case "s" -> new DynamicSql(triggeredBy, routine, Map.of()).value(argument);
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
