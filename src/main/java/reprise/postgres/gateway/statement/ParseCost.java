package reprise.postgres.gateway.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import reprise.sqltext.Lexer;
import reprise.sqltext.StringLiterals;
import reprise.sqltext.Token;

/** What it takes to read a text, found without keeping its tokens. */
public final class ParseCost {
  public static final int BYTES_PER_CHAR = 4;

  private static final int BYTES_PER_TOKEN = 64;
  private static final int MAX_SMALL_CHARS = 8 << 10;

  /** How deep code may lie in the strings of other code. Its readers recurse. */
  private static final int MAX_DEPTH = 32;

  private long bytes;
  private boolean tooDeep;

  public ParseCost(String text) {
    add(text, 0);
  }

  /** Whether reading it could hold up an event loop, or overflow a stack. */
  public static boolean isLarge(String text) {
    int quotes = 0;
    for (int at = text.indexOf('$');
        at >= 0 && quotes <= 4 * MAX_DEPTH;
        at = text.indexOf('$', at + 1)) {
      quotes += at + 1 < text.length() && Character.isDigit(text.charAt(at + 1)) ? 0 : 1;
    }
    return text.length() > MAX_SMALL_CHARS || quotes > 4 * MAX_DEPTH;
  }

  /** Apart from {@link #BYTES_PER_CHAR} for the text itself. */
  public long bytes() {
    return bytes;
  }

  public boolean isTooDeep() {
    return tooDeep;
  }

  private void add(String text, int depth) {
    tooDeep |= depth > MAX_DEPTH;
    Lexer.forEach(
        text,
        new Consumer<>() {
          private boolean holdsCode = depth > 0;

          @Override
          public void accept(Token token) {
            bytes += BYTES_PER_TOKEN;
            holdsCode |= token.is("do") || token.is("create");
            if (holdsCode && !tooDeep && token.kind() == Token.Kind.STRING) {
              bytes += (long) BYTES_PER_CHAR * (token.end() - token.start());
              StringLiterals.value(token.text())
                  .ifPresent(code -> add(new String(code, UTF_8), depth + 1));
            }
          }
        });
  }
}
