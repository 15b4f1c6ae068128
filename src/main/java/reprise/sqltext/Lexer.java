package reprise.sqltext;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reprise.sqltext.Token.Kind;

/**
 * Cuts SQL into tokens as PostgreSQL does with {@code standard_conforming_strings} on. It accepts
 * any text, in linear time.
 */
public final class Lexer {
  private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";
  private static final String LETS_SIGN_END_OPERATOR = "~!@#%^&|`?";

  private final String sql;
  private final boolean backslashes;
  private int at;

  /** The end of a run of signs that were cut off an operator. Each is a token. */
  private int signsEnd;

  private Lexer(String sql, boolean backslashes) {
    this.sql = sql;
    this.backslashes = backslashes;
  }

  public static List<Token> tokens(String sql) {
    var tokens = new ArrayList<Token>(24);
    forEach(sql, tokens::add);
    return tokens;
  }

  /** Hands the tokens over one by one, and keeps none. */
  public static void forEach(String sql, Consumer<Token> receiver) {
    new Lexer(sql, false).all(receiver);
  }

  /** As with {@code standard_conforming_strings} off. */
  static List<Token> tokensWithBackslashes(String sql) {
    var tokens = new ArrayList<Token>();
    new Lexer(sql, true).all(tokens::add);
    return tokens;
  }

  /** The statements of a query, without semicolons or the blanks and comments around them. */
  public static List<String> statements(String query) {
    return Splitter.spans(query).stream().map(it -> query.substring(it.start(), it.end())).toList();
  }

  private void all(Consumer<Token> receiver) {
    while (at < sql.length()) {
      int start = at;
      char c = sql.charAt(at);
      if (isSpace(c)) {
        at++;
      } else if (c == '-' && peek(1) == '-') {
        at = lineEnd(sql, at);
      } else if (c == '/' && peek(1) == '*') {
        if (!skipComment()) {
          receiver.accept(new Token(Kind.UNTERMINATED, sql, start, at));
        }
      } else {
        Kind kind = scan(c);
        receiver.accept(new Token(kind, sql, start, at));
      }
    }
  }

  private Kind scan(char c) {
    if (startsWord(c)) {
      return wordOrPrefixed(c);
    }
    if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      return number();
    }
    return switch (c) {
      case '\'' -> quoted(Kind.STRING, backslashes);
      case '"' -> quoted(Kind.QUOTED_NAME, false);
      case '$' -> dollar();
      default -> symbol(c);
    };
  }

  private Kind wordOrPrefixed(char c) {
    if (peek(1) == '\'' && "eEbBxXnN".indexOf(c) >= 0) {
      at++;
      return c == 'e' || c == 'E'
          ? quoted(Kind.STRING, true)
          : quoted(Kind.PREFIXED, backslashes && (c == 'n' || c == 'N'));
    }
    if ((c == 'u' || c == 'U') && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
      at += 2;
      return quoted(Kind.PREFIXED, false);
    }
    while (continuesWord(peek(0))) {
      at++;
    }
    return Kind.WORD;
  }

  private Kind number() {
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      at++;
      skipDigits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
      at += 1 + sign;
      skipDigits();
    }
    // Newer servers read 0x1F and 1_000 as numbers, and all reject other trailing letters.
    while (startsWord(peek(0)) || isDigit(peek(0))) {
      at++;
    }
    return Kind.NUMBER;
  }

  private Kind quoted(Kind kind, boolean escapes) {
    char quote = sql.charAt(at++);
    while (at < sql.length()) {
      char c = sql.charAt(at++);
      if ((escapes && c == '\\') || (c == quote && peek(0) == quote)) {
        at++;
      } else if (c == quote) {
        int resumed = quote == '\'' ? continuation(sql, at) : -1;
        if (resumed < 0) {
          return kind;
        }
        at = resumed;
      }
    }
    at = sql.length();
    return Kind.UNTERMINATED;
  }

  /** Where a string goes on if another follows on a later line, or -1. */
  static int continuation(String sql, int afterQuote) {
    boolean newLine = false;
    int at = afterQuote;
    while (at < sql.length()) {
      char c = sql.charAt(at);
      if (isSpace(c)) {
        newLine |= c == '\n' || c == '\r';
        at++;
      } else if (sql.startsWith("--", at)) {
        at = lineEnd(sql, at);
      } else {
        return newLine && c == '\'' ? at + 1 : -1;
      }
    }
    return -1;
  }

  private Kind dollar() {
    int start = at++;
    if (isDigit(peek(0))) {
      skipDigits();
      return Kind.PARAMETER;
    }
    while (startsWord(peek(0)) || isDigit(peek(0))) {
      at++;
    }
    if (peek(0) != '$') {
      at = start + 1;
      return Kind.SYMBOL;
    }
    // The tag holds no dollar sign, so partial matches cannot overlap and the search is linear.
    String tag = sql.substring(start, ++at);
    int close = sql.indexOf(tag, at);
    at = close < 0 ? sql.length() : close + tag.length();
    return close < 0 ? Kind.UNTERMINATED : Kind.STRING;
  }

  private Kind symbol(char c) {
    if (at < signsEnd || OPERATOR_CHARS.indexOf(c) < 0) {
      at += c == ':' && peek(1) == ':' ? 2 : 1;
      return Kind.SYMBOL;
    }
    int start = at;
    boolean mayEndInSign = false;
    do {
      mayEndInSign |= LETS_SIGN_END_OPERATOR.indexOf(sql.charAt(at++)) >= 0;
    } while (OPERATOR_CHARS.indexOf(peek(0)) >= 0
        && !sql.startsWith("--", at)
        && !sql.startsWith("/*", at));
    signsEnd = at;
    while (!mayEndInSign && at > start + 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    return Kind.SYMBOL;
  }

  private boolean skipComment() {
    int depth = 0;
    while (at < sql.length()) {
      int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
      at += change == 0 ? 1 : 2;
      depth += change;
      if (depth == 0) {
        return true;
      }
    }
    return false;
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  private char peek(int ahead) {
    return at + ahead < sql.length() ? sql.charAt(at + ahead) : 0;
  }

  private static int lineEnd(String sql, int from) {
    int at = from;
    while (at < sql.length() && sql.charAt(at) != '\n' && sql.charAt(at) != '\r') {
      at++;
    }
    return at;
  }

  private static boolean isSpace(char c) {
    return c == ' ' || (c >= '\t' && c <= '\r');
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean startsWord(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  static boolean continuesWord(char c) {
    return startsWord(c) || isDigit(c) || c == '$';
  }
}
