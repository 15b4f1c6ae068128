package reprise.pgtypes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Text as UTF-8 bytes, which sort as the C collation does. */
public final class Utf8 {
  private Utf8() {}

  /** The text itself, if it is well formed and holds no zero byte. */
  public static byte[] check(byte[] text) {
    boolean ascii = true;
    for (byte b : text) {
      if (b == 0) {
        throw invalid();
      }
      ascii &= b > 0;
    }
    if (!ascii && !Arrays.equals(text, new String(text, UTF_8).getBytes(UTF_8))) {
      throw invalid();
    }
    return text;
  }

  public static int characters(byte[] text) {
    int count = 0;
    for (byte b : text) {
      count += startsCharacter(b) ? 1 : 0;
    }
    return count;
  }

  /** How many bytes the first {@code characters} take. */
  public static int prefixLength(byte[] text, int characters) {
    int seen = 0;
    for (int i = 0; i < text.length; i++) {
      if (startsCharacter(text[i]) && seen++ == characters) {
        return i;
      }
    }
    return text.length;
  }

  /** Adds trailing spaces. */
  public static byte[] pad(int spaces, byte[] text) {
    byte[] padded = Arrays.copyOf(text, text.length + spaces);
    Arrays.fill(padded, text.length, padded.length, (byte) ' ');
    return padded;
  }

  /** The length without trailing spaces. */
  public static int trimmedLength(byte[] text) {
    int length = text.length;
    while (length > 0 && text[length - 1] == ' ') {
      length--;
    }
    return length;
  }

  public static boolean startsCharacter(byte b) {
    return (b & 0xC0) != 0x80;
  }

  private static SqlError invalid() {
    return new SqlError(SqlError.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
  }
}
