package reprise.sqltext;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import reprise.model.ByteWriter;

/** Gives a string token's value. */
public final class StringLiterals {
  private final String source;
  private final ByteWriter value;
  private int at;

  private StringLiterals(String source) {
    this.source = source;
    this.value = new ByteWriter(source.length());
  }

  /**
   * The bytes that a {@link Token.Kind#STRING} stands for, which escapes can make invalid as UTF-8.
   * Empty if a Unicode escape is malformed.
   */
  public static Optional<byte[]> value(String source) {
    if (source.charAt(0) == '$') {
      int tag = source.indexOf('$', 1) + 1;
      return Optional.of(source.substring(tag, source.length() - tag).getBytes(UTF_8));
    }
    return new StringLiterals(source).unquote();
  }

  private Optional<byte[]> unquote() {
    boolean escapes = source.charAt(0) != '\'';
    at = escapes ? 2 : 1;
    int plainFrom = at;
    while (at < source.length()) {
      char c = source.charAt(at++);
      if (c != '\'' && !(escapes && c == '\\')) {
        continue;
      }
      value.raw(source.substring(plainFrom, at - 1).getBytes(UTF_8));
      if (c == '\\') {
        if (!escape()) {
          return Optional.empty();
        }
      } else if (source.startsWith("'", at)) {
        value.int8(source.charAt(at++));
      } else if (at < source.length()) {
        at = Lexer.continuation(source, at);
      }
      plainFrom = at;
    }
    return Optional.of(value.toArray());
  }

  private boolean escape() {
    int c = source.codePointAt(at);
    if (c == 'u' || c == 'U') {
      return unicode();
    }
    if (digit(at, 8) >= 0) {
      value.int8((int) digits(8, 3));
    } else if (c == 'x' && digit(at + 1, 16) >= 0) {
      at++;
      value.int8((int) digits(16, 2));
    } else {
      at += Character.charCount(c);
      int control = "bfnrt".indexOf(c);
      value.raw(Character.toString(control < 0 ? c : "\b\f\n\r\t".charAt(control)).getBytes(UTF_8));
    }
    return true;
  }

  private boolean unicode() {
    long code = codeUnit();
    if (code >= 0xD800 && code < 0xDC00 && source.regionMatches(true, at, "\\u", 0, 2)) {
      at++;
      long low = codeUnit();
      code = low >= 0xDC00 && low < 0xE000 ? Character.toCodePoint((char) code, (char) low) : -1;
    }
    if (code <= 0 || code > Character.MAX_CODE_POINT || (code >= 0xD800 && code < 0xE000)) {
      return false;
    }
    value.raw(Character.toString((int) code).getBytes(UTF_8));
    return true;
  }

  private long codeUnit() {
    int length = source.charAt(at++) == 'u' ? 4 : 8;
    int start = at;
    long code = digits(16, length);
    return at - start == length ? code : -1;
  }

  private long digits(int radix, int most) {
    long number = 0;
    for (int i = 0; i < most && digit(at, radix) >= 0; i++) {
      number = number * radix + digit(at++, radix);
    }
    return number;
  }

  private int digit(int index, int radix) {
    char c = source.charAt(index);
    return c < 0x80 ? Character.digit(c, radix) : -1;
  }
}
