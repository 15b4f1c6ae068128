package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.sqltext.Token;

/** A guess at the SQL that code may put together: its strings and arguments, joined in order. */
public record Spliced(String text) {
  /** Stands for whatever else lies between them. */
  private static final char OTHER = '\0';

  private static final int MOST_CHARS = 1 << 16;
  private static final Set<String> QUOTING = Tokens.words("quote_literal quote_nullable");
  private static final Pattern COMMAND = Pattern.compile("(?i)(^|[;\0])\\s*(alter|create)\\s");
  private static final Pattern PASSWORD =
      Pattern.compile("(?i)\\bpassword\\s+(%(\\d+\\$)?L|e?'|\\$\\w*\\$)");

  /** {@code values} gives that of a parameter by its number, if it has one. */
  public static Spliced of(Tokens code, IntFunction<@Nullable String> values) {
    var text = new StringBuilder();
    for (int i = 0; i < code.size() && text.length() < MOST_CHARS; i++) {
      if (code.is(i, Token.Kind.STRING)) {
        String string = code.string(i);
        text.append(string, 0, Math.min(string.length(), MOST_CHARS));
      } else if (code.is(i, Token.Kind.PARAMETER)) {
        String value = values.apply(code.get(i).parameterNumber());
        text.append(value == null ? String.valueOf(OTHER) : value);
      } else if (code.isAny(i, QUOTING)) {
        text.append('\'');
      } else if (!code.is(i, "||")) {
        text.append(OTHER);
      }
    }
    return new Spliced(text.toString());
  }

  /** Whether it may be a command that gives a role or a foreign option a password. */
  public boolean givesPassword() {
    return PASSWORD.matcher(text).find() && COMMAND.matcher(text).find();
  }

  /** {@code literals} is true if they were taken out of a statement, and so have their quotes. */
  public static IntFunction<@Nullable String> values(
      List<byte @Nullable []> arguments, boolean literals) {
    return number -> {
      byte[] value = number > 0 && number <= arguments.size() ? arguments.get(number - 1) : null;
      if (value == null) {
        return null;
      }
      String text = new String(value, 0, Math.min(value.length, MOST_CHARS), ISO_8859_1);
      Tokens literal = Tokens.of(literals ? text : "");
      return literal.size() == 1 && literal.is(0, Token.Kind.STRING) ? literal.string(0) : text;
    };
  }
}
