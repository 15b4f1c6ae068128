package reprise.postgres.objects;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.server.Database;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/** Works out what PL/pgSQL's EXECUTE runs, where only its values are left to run time. */
record DynamicSql(@Nullable Table triggeredBy) {
  private static final String ANY_VALUE = "$1";
  private static final Pattern SPECIFIER = Pattern.compile("%(?:([1-9])\\$)?(.?)");
  private static final Set<String> NOT_IN_QUERIES =
      Tokens.words(
          "insert update delete merge create alter drop truncate refresh set set_config lock share"
              + " nextval");

  /** Whether the strings that code builds its dynamic SQL from are parts of plain queries. */
  static boolean runsOnlyQueries(Tokens code) {
    List<Tokens> parts =
        IntStream.range(0, code.size()).mapToObj(i -> Tokens.of(code.string(i))).toList();
    return parts.stream().anyMatch(part -> part.is(0, "select"))
        && parts.stream().noneMatch(part -> part.hasAny(NOT_IN_QUERIES));
  }

  /** The command of a statement's EXECUTE. What a SET names does not matter. */
  Optional<String> commandOf(Tokens statement) {
    int start = statement.find(0, Set.of("execute")) + 1;
    Tokens text = statement.slice(start, statement.find(start, Set.of("into", "using", "loop")));
    Tokens first = Tokens.of(text.string(text.is(0, "format", "(") ? 2 : 0));
    return first.is(0, "set") && !first.has(";") ? Optional.of("SET") : value(text);
  }

  private Optional<String> value(Tokens expression) {
    Optional<String> text = expression.size() == 0 ? Optional.empty() : Optional.of("");
    for (Tokens part : expression.unwrapped().split("||")) {
      text = text.flatMap(head -> term(part).map(head::concat));
    }
    return text;
  }

  private Optional<String> term(Tokens term) {
    if (term.size() == 1 && term.is(0, Token.Kind.STRING)) {
      return Optional.of(term.string(0));
    }
    if (term.size() != 1 && !(term.is(1, "(") && term.inside(1).size() == term.size() - 3)) {
      return Optional.empty();
    }
    List<Tokens> arguments = term.inside(1).split(",");
    return switch (term.name(0)) {
      case "tg_table_name", "tg_relname" ->
          Optional.ofNullable(triggeredBy).filter(it -> it.parts.size() == 1).map(Table::name);
      case "quote_ident" -> identifier(term.inside(1));
      case "quote_literal", "quote_nullable" -> Optional.of(ANY_VALUE);
      case "format" ->
          arguments.stream().findFirst().flatMap(this::value).flatMap(it -> format(it, arguments));
      default -> Optional.empty();
    };
  }

  /** Tables that share a name are one object, so any schema will do. */
  private Optional<String> identifier(Tokens expression) {
    return expression.canonical().equals("tg_table_schema")
        ? Optional.of("public")
        : value(expression).map(Database::quote);
  }

  private Optional<String> format(String pattern, List<Tokens> arguments) {
    var out = new StringBuilder();
    Matcher specifier = SPECIFIER.matcher(pattern);
    for (int used = 0; specifier.find(); ) {
      String kind = specifier.group(2);
      if (!kind.equals("%")) {
        used = specifier.group(1) == null ? used + 1 : Integer.parseInt(specifier.group(1));
      }
      Tokens argument = used < arguments.size() ? arguments.get(used) : Tokens.of("");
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
