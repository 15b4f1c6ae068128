package reprise.postgres.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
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
  private static final Pattern PASSWORD = Pattern.compile("(?i)\\bpassword\\s+(%(\\d+\\$)?L|e?')");

  public static Spliced of(Tokens code, List<byte @Nullable []> arguments) {
    var text = new StringBuilder();
    for (int i = 0; i < code.size() && text.length() < MOST_CHARS; i++) {
      if (code.is(i, Token.Kind.STRING)) {
        String string = code.string(i);
        text.append(string, 0, Math.min(string.length(), MOST_CHARS));
      } else if (code.is(i, Token.Kind.PARAMETER)) {
        text.append(argument(code.get(i).text(), arguments));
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

  /** A literal that was taken out of a statement keeps its quotes. */
  private static String argument(String parameter, List<byte @Nullable []> arguments) {
    int number = parameter.length() < 8 ? Integer.parseInt(parameter.replaceAll("\\D", "")) : 0;
    byte[] value = number > 0 && number <= arguments.size() ? arguments.get(number - 1) : null;
    if (value == null) {
      return String.valueOf(OTHER);
    }
    String text = new String(value, 0, Math.min(value.length, MOST_CHARS), ISO_8859_1);
    Tokens literal = text.endsWith("'") || text.endsWith("$") ? Tokens.of(text) : Tokens.of("");
    return literal.size() == 1 && literal.is(0, Token.Kind.STRING) ? literal.string(0) : text;
  }
}
