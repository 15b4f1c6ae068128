package reprise.postgres.text;

import java.util.Set;
import java.util.stream.IntStream;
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

  private GivenCommands() {}

  public static boolean areRunBy(Tokens body) {
    return IntStream.range(0, body.size())
        .anyMatch(
            i ->
                body.is(i, "execute")
                    && (body.isAny(i - 1, Tokens.BEFORE_COMMAND) || body.isAny(i - 1, BEFORE_QUERY))
                    && !spellsCommand(body, i + 1)
                    && !holdsOnlyOwnCommands(body, body.name(i + 1)));
  }

  /** Looks at the code of each DO block and new routine. */
  public static boolean areRunByBodyIn(String query) {
    return Lexer.statements(query).stream()
        .map(Tokens::of)
        .anyMatch(
            sql ->
                IntStream.range(0, sql.size())
                    .anyMatch(
                        i -> Repeatable.isBody(sql, i) && areRunBy(Tokens.of(sql.string(i)))));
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
