package reprise.sqltext;

/** A token: the characters of {@code sql} from {@code start} up to {@code end}. */
public record Token(Kind kind, String sql, int start, int end) {
  /** The classes of token. White space and comments make none. */
  public enum Kind {
    /** A keyword or an unquoted name. */
    WORD,
    QUOTED_NAME,
    NUMBER,
    /** A plain, escape or dollar-quoted string. */
    STRING,
    /** A bit, hex or national string, or a string or name with Unicode escapes. */
    PREFIXED,
    PARAMETER,
    /** An operator or a punctuation mark. */
    SYMBOL,
    /** A quote or comment that never ends. It runs to the end of the text. */
    UNTERMINATED
  }

  public String text() {
    return sql.substring(start, end);
  }

  /** Whether this is the given symbol, or the keyword given in lower case. */
  public boolean is(String keywordOrSymbol) {
    if (end - start != keywordOrSymbol.length() || (kind != Kind.WORD && kind != Kind.SYMBOL)) {
      return false;
    }
    for (int i = start; i < end; i++) {
      if (fold(sql.charAt(i)) != keywordOrSymbol.charAt(i - start)) {
        return false;
      }
    }
    return true;
  }

  public boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  /** A quoted name without its quotes, or any other token with its ASCII letters in lower case. */
  public String name() {
    if (kind == Kind.QUOTED_NAME) {
      return sql.substring(start + 1, end - 1).replace("\"\"", "\"");
    }
    var folded = new char[end - start];
    for (int i = start; i < end; i++) {
      folded[i - start] = fold(sql.charAt(i));
    }
    return new String(folded);
  }

  /** The n of {@code $n}, or {@code Integer.MAX_VALUE} if it is larger. */
  public int parameterNumber() {
    long number = 0;
    for (int i = start + 1; i < end; i++) {
      number = Math.min(number * 10 + (sql.charAt(i) - '0'), Integer.MAX_VALUE);
    }
    return (int) number;
  }

  private static char fold(char c) {
    return c >= 'A' && c <= 'Z' ? (char) (c + ('a' - 'A')) : c;
  }
}
