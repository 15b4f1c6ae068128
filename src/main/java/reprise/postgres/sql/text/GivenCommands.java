package reprise.postgres.sql.text;

import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;

/**
 * Finds dynamic SQL whose first word the code does not spell out, as when it comes from a parameter
 * or a table. That may be any command.
 */
public final class GivenCommands {
  private static final Set<String> BEFORE_QUERY = Tokens.words("query in for");
  private static final Set<String> JOIN_TEXT = Tokens.words("format concat");
  private static final Set<String> ASSIGN_OR_END = Tokens.words("= default ;");
  static final Set<String> AFTER_TEXT = Tokens.words("; into using loop");

  private GivenCommands() {}

  public static boolean areRunBy(Tokens body) {
    return starts(body)
        .anyMatch(at -> !spellsCommand(body, at) && !holdsOnlyOwnCommands(body, body.name(at)));
  }

  /**
   * Whether a DO block or new routine runs dynamic SQL of which it leaves more than values to run
   * time.
   */
  public static boolean arePartlyRunByBodyIn(String query) {
    return bodies(query).anyMatch(body -> starts(body).anyMatch(at -> !spellsAll(body, at)));
  }

  private static Stream<Tokens> bodies(String query) {
    return Lexer.statements(query).stream()
        .map(Tokens::of)
        .flatMap(
            sql ->
                IntStream.range(0, sql.size())
                    .filter(i -> Repeatable.isBody(sql, i))
                    .mapToObj(i -> Tokens.of(sql.string(i))));
  }

  /** Where the expression of each EXECUTE begins. */
  static IntStream starts(Tokens body) {
    return IntStream.range(1, body.size() + 1)
        .filter(
            at ->
                body.is(at - 1, "execute")
                    && (body.isAny(at - 2, Tokens.BEFORE_COMMAND)
                        || body.isAny(at - 2, BEFORE_QUERY))
                    && !body.isInExpression(at - 1));
  }

  /** Whether it is one string, or a format that takes only literals. */
  static boolean spellsAll(Tokens body, int at) {
    if (body.is(at, "format", "(")) {
      return body.is(at + 2, Token.Kind.STRING)
          && body.is(at + 3, ",")
          && takesOnlyLiterals(body.string(at + 2))
          && body.isAny(at + body.inside(at + 1).size() + 3, AFTER_TEXT);
    }
    return body.is(at, Token.Kind.STRING) && body.isAny(at + 1, AFTER_TEXT);
  }

  /** Whether the string at the index spells out all of an EXECUTE's commands. */
  static boolean isWholeAt(Tokens body, int index) {
    int at = body.is(index - 2, "format", "(") ? index - 2 : index;
    return body.is(at - 1, "execute") && spellsAll(body, at);
  }

  /** Within quotes or a comment, a literal can end those and go on as code. */
  private static boolean takesOnlyLiterals(String format) {
    String sample = "'\0'";
    String filled = format.replace("%%", "#").replaceAll("%(\\d+\\$)?L", sample);
    return !filled.contains("%")
        && Lexer.tokens(filled).stream().filter(it -> it.text().equals(sample)).count()
            == filled.chars().filter(it -> it == 0).count();
  }

  private static boolean spellsCommand(Tokens body, int at) {
    if (body.is(at, "(") || body.is(at + 1, "(")) {
      return (body.is(at, "(") || body.isAny(at, JOIN_TEXT)) && spellsCommand(body, at + 1);
    }
    return body.is(at, Token.Kind.STRING) && body.string(at).matches("(?s)[\\s(]*\\p{L}+\\s.*");
  }

  /** Whether each assignment to the variable spells out a command, or adds to its end. */
  private static boolean holdsOnlyOwnCommands(Tokens body, String variable) {
    boolean assigned = false;
    for (int i = 0; i < body.size(); i++) {
      if (!body.name(i).equals(variable)) {
        continue;
      }
      if (body.is(i - 1, "into") || body.is(i - 2, "into", "strict") || body.is(i + 1, "in")) {
        return false;
      }
      int sign = body.find(i, ASSIGN_OR_END);
      if ((body.isAny(i - 1, Tokens.BEFORE_COMMAND) || body.is(i - 1, "declare"))
          && sign < body.size()
          && !body.is(sign, ";")
          && !body.name(sign + 1).equals(variable)) {
        if (!spellsCommand(body, sign + 1)) {
          return false;
        }
        assigned = true;
      }
    }
    return assigned;
  }
}
