package reprise.postgres.sql.text;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reprise.sqltext.Token;

/**
 * The commands that would meet a replay's own edits of the test database: those that copy or alter
 * a column with a stand-in, and RESET ALL, which clears the values that a step was given. The
 * routines of {@code commands.sql} run around them, or in their place.
 *
 * @param before a command to run first, or empty
 * @param after a command to run next, or empty
 */
public record AmendedCommands(String before, String after) {
  private static final String RESETS = "^\\s*reset\\s+all\\s*\\Z";

  /** An heir of several parents counts too, since their defaults must be made alike first. */
  private static final String ALTERS =
      "^\\s*(alter\\s+table\\W(.*\\Walter\\W|.*\\Wdisable\\s+trigger\\s+(?:all|user)(?:\\W|\\Z)"
          + "|(?!.*\\W(?:concurrently|finalize)\\s*\\Z).*\\W(at|de)tach\\s+partition\\W)"
          + "|create(\\s+\\w+){0,2}\\s+table\\W.*\\Winherits\\s*[(][^)]*,)";

  private static final String COPIES =
      "^\\s*create(\\s+(global|local|temp|temporary|unlogged|foreign))*\\s+table\\W"
          + "(?!.*\\Was\\W+(?:select|with|table|values|execute)\\W)"
          + ".*([(,]\\s*like\\W|\\Winherits\\W|\\Wpartition\\s+of\\W)";

  /** By their places in the script. Java and PostgreSQL read them alike. */
  public static final Map<String, String> PATTERNS =
      Map.of("{resets}", RESETS, "{alters}", ALTERS, "{copies}", COPIES);

  private static final AmendedCommands NONE = new AmendedCommands("", "");
  private static final Pattern ALTERING = Pattern.compile("(?is)" + ALTERS);
  private static final Pattern COPYING = Pattern.compile("(?is)" + COPIES);

  /** For a client where there is no superuser, and so no event trigger that guards a new table. */
  public static AmendedCommands guarding(Tokens command) {
    AmendedCommands calls = around(command);
    return calls.isEmpty()
            && (command.is(0, "create", "table") || command.is(0, "create", "unlogged", "table"))
        ? new AmendedCommands(
            "", "CALL reprise.after_command(" + Repeatable.dollarQuoted(wordsOf(command)) + ")")
        : calls;
  }

  public static AmendedCommands around(Tokens command) {
    if (!(command.is(0, "create") || command.is(0, "alter")) || !command.slice(0, 5).has("table")) {
      return NONE;
    }
    String words = wordsOf(command);
    String after = "CALL reprise.after_command(" + Repeatable.dollarQuoted(words) + ")";
    if (ALTERING.matcher(words).find()) {
      return new AmendedCommands(
          "CALL reprise.before_command(" + Repeatable.dollarQuoted(words) + ")", after);
    }
    return COPYING.matcher(words).find() ? new AmendedCommands("", after) : NONE;
  }

  /** A format has no use for the arguments that it fills in. */
  private static String wordsOf(Tokens command) {
    return command.list().stream()
        .filter(it -> it.isName() || it.text().matches("[(),.]"))
        .map(Token::text)
        .collect(Collectors.joining(" "));
  }

  /** Amends each command of some code. That stays as it is after an earlier rewrite. */
  static String in(String text) {
    Tokens code = Tokens.of(text);
    var out = new StringBuilder(text);
    for (int i = code.size() - 1; i >= 0; i--) {
      if ((i > 0 && !code.isAny(i - 1, Tokens.BEFORE_COMMAND))
          || !code.isAny(i, Set.of("create", "alter", "reset"))) {
        continue;
      }
      int end = code.find(i, Set.of(";"));
      AmendedCommands calls = around(code.slice(i, end));
      if (code.is(i, "reset", "all")) {
        out.replace(code.get(i).start(), code.get(i + 1).end(), "CALL reprise.reset_all()");
      } else if (!calls.isEmpty() && !code.is(end + 1, "call", "reprise", ".", "after_command")) {
        out.insert(code.get(end - 1).end(), "; " + calls.after);
        out.insert(code.get(i).start(), calls.before.isEmpty() ? "" : calls.before + "; ");
      }
    }
    return out.toString();
  }

  public boolean isEmpty() {
    return after.isEmpty();
  }
}
