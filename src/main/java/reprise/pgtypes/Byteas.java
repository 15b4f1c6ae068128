package reprise.pgtypes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import reprise.model.ByteWriter;

/** The text forms of bytea: hex, and the older octal escapes. */
final class Byteas {
  private Byteas() {}

  static String format(byte[] bytes) {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }

  static byte[] parse(byte[] bytes) {
    var text = new String(bytes, ISO_8859_1);
    return text.startsWith("\\x") ? parseHex(text) : parseEscapes(text);
  }

  private static byte[] parseHex(String text) {
    var out = new ByteWriter(text.length() / 2);
    int at = 2;
    while (at < text.length()) {
      if (" \n\t\r".indexOf(text.charAt(at)) >= 0) {
        at++;
      } else if (at + 1 < text.length()
          && HexFormat.isHexDigit(text.charAt(at))
          && HexFormat.isHexDigit(text.charAt(at + 1))) {
        out.int8(HexFormat.fromHexDigits(text, at, at + 2));
        at += 2;
      } else {
        throw new SqlError(SqlError.INVALID_VALUE, "invalid hexadecimal data");
      }
    }
    return out.toArray();
  }

  private static byte[] parseEscapes(String text) {
    var out = new ByteWriter(text.length());
    int at = 0;
    while (at < text.length()) {
      char c = text.charAt(at++);
      if (c != '\\') {
        out.int8(c);
      } else if (text.startsWith("\\", at)) {
        out.int8(text.charAt(at++));
      } else if (at + 3 <= text.length() && text.substring(at, at + 3).matches("[0-3][0-7]{2}")) {
        out.int8(Integer.parseInt(text, at, at + 3, 8));
        at += 3;
      } else {
        throw new SqlError(SqlError.INVALID_TEXT, "invalid input syntax for type bytea");
      }
    }
    return out.toArray();
  }
}
